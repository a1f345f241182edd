# A tuple whose class no module holds started the job again

Status: fixed

**Found by** two independent testers (models).

**How it showed.** A job that kept rows from pandas' `itertuples`, or `attrs.fields(cls)`, started again at its first move and kept one size.

**Cause.** A class is saved by its name, and these libraries make a new one in each call.

**Fix.** A plain named tuple's class that a library has made is saved as the call that makes it. A tuple that a class of the build holds under a name with two underscores is taken from the new build's class.

**Tests.** `test_rows_move_though_no_module_has_their_class` and `test_the_fields_of_an_attrs_class_move` in `tests/ranks/test_library_objects.py`.
