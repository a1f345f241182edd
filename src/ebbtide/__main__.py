"""`python -m ebbtide` is the `ebbtide` command."""

from ebbtide.cli.main import main

main()
