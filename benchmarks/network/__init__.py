"""Machines behind rate-limited links, made of network namespaces on one host. `resize` and `solvers` use them."""
