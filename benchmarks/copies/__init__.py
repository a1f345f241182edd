"""What fast copies cost, and what they save when a machine dies."""
