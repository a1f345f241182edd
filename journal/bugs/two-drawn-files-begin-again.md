# Two databases or maps under drawn names began again at each move

Status: fixed

**Found by** a developer (a model), who wrote a test for a database that is opened twice. The README said that such a job starts again. It lost its rows, with no warning.

**Cause.** A rebuild's file was matched to the saved one by its suffix, and was left alone if there were several.

**Fix.** Maps are matched in the order of their opening. Databases that cannot be matched are a loss, also outside the working directory.

**Test.** `test_two_connections_under_drawn_names_are_a_loss` and `test_two_maps_under_drawn_names_keep_their_contents`.
