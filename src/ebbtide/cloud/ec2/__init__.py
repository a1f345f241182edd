"""Machines from Amazon EC2. Tested against a local stand-in; it has not run on AWS itself."""
