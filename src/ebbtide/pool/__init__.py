"""The machines: the ledger of what is held, and the allocator that shares it out."""
