"""The `ebbtide` command. `main.COMMANDS` maps each subcommand to the module that defines it."""
