"""The controller: terms, assignments, records and the HTTP API."""
