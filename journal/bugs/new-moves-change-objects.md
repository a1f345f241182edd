# A move changed collections, views and settings

Status: fixed

**Found by** an independent tester (a model), who compared jobs with one plain process for each block.

| how it showed | cause | fix |
| --- | --- | --- |
| A subclass of `dict` or `list` had its counters doubled. | It was refilled through its own methods. | The built-in base class reads and writes its items. |
| An object with a lossy `__reduce__` was reset. | Only `__getstate__` was distrusted. | Its attributes are saved, if they can be. |
| A view of an array of objects or strings was parted from it. | Such arrays were pickled one by one. | A view is saved as a place in its table. |
| `a.shape = ...` was undone. | A large array counted as unchanged by its bytes alone. | Its shape and dtype count too. |
| A weak reference died, and an iterator walked a copy of its dict. | Both were the new build's, or pickle's. | They are made again over the restored object. |
| `numpy.vectorize`, a `LowLevelCallable` or an unused method of a lost object started the job again. | A cached ufunc counted as lost, a tuple was rebuilt by its own `__new__`, and restoring a method used its object. | The ufunc is made again, the tuple by `tuple.__new__`, and the method is itself lost. |
| `numpy.seterrcall` stayed behind. | It was not in the table of settings. | It is. |
| `numpy.random.set_bit_generator` crashed the worker. | It freed the memory that blocks take turns with. | `job/ranks/global_generator.py` keeps that, and swaps the block's choice. |

A developer (a model) found more of the kind while checking those fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| A subclass of `float`, `str`, `set` or `Exception` ran its constructor again, and one of `Random` or `date` lost its attributes. | It inherited a reduction that was written for its base. | The base's constructor makes it, and its attributes are added. |
| A large array became writeable again, or got its old field names. | Neither counted as a change. | Both do. |
| A weak reference lost its callback. | The recipe left it out. | It is saved. |
| A msgspec `Decoder` started the job again. | It was not known to be stateless. | It is. |
| `ebbtide.run` dropped the NumPy and `decimal` settings of the import and the constructor. | A block copied the context variables of its greenlet, which has none. | It copies the caller's. |
| `ebbtide.run` crashed if the constructor had called `set_bit_generator`. | It took NumPy's bit generator for a Mersenne Twister. | Each block gets a copy of the caller's choice. |

Another independent tester (a model) found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A descriptor converted its value again at each move, and `numpy.poly1d` could not be restored. | A new object got its attributes through `__setattr__`. | They go straight into its `__dict__`. |
| Objects that shared one `__dict__`, or a k-d tree and its points, were parted. | Each was saved with a copy. | Both are saved by identity. |
| A long set forgot where `pop` had stopped. | It counted as unchanged by its members. | Its table counts too. |
| An iterator over an `OrderedDict`, or a reversed one, gave stale values. | `pickle` lists what is left. | It walks the restored dict. |
| `ebbtide.run` parted a view from a `recarray`, emptied memos, and crashed on a SymPy function. | Subclasses were pickled whole, Python hides its tables, and a `__module__` can be `None`. | All three are copied. |

A cycle through sets of objects that are hashed by their attributes, which `pickle` cannot restore either, still starts the job again.

**Tests.** The classes from `SubclassesOfCollections` to `ChoosesItsBitGenerator`, and `HoldsAMethodOfALostObject`, in `tests/ranks/habits.py`; and
`tests/ranks/test_process_settings.py`.
