"""A cloud with its own books, whose machines are agents on this host or on hosts that sign up with it."""
