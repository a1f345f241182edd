"""The speed of the record store and the checkpoint store, alone and under a job that moves a large array."""
