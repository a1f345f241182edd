"""The jobs an hour that one machine finishes from a full queue, with and without admission by load."""
