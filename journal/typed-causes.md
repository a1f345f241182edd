# Deciding by a cause's kind

Five decisions read the wording of an error that another process had sent: whether the store is full, whether code or a checkpoint is only missing, whether the network has parted two machines,
and whether a submission's key belongs to another job. `up` also searched a log for "address already in use".

The text can be a user's. A job whose own exception said "the stored copy of the input a is damaged: b is missing" matched the pattern for a missing input, and would be rolled back instead of failed.

`base/trouble.py` now carries a kind beside the text, from the place that knows it. A subclass of `str` would have needed fewer changes, but loses its kind in any message or f-string, and no type check would say so.
An input's error passes through the job's code, which may wrap it. So the worker remembers that it has refused a read, and the rank is not asked.

Text is still read where nothing else exists: obstore's messages (`store/s3_refusals.py`), etcd's alarms, a few messages of Python and its libraries, and the error that 0.3.0 stored for a job with hidden state.
