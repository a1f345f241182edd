# An unseeded small integer could be taken for a file descriptor

Status: fixed

**Admitted** in the manual. A drawn number that equalled an open descriptor in two builds was replaced by the second.

**Cause.** `fileno` returns a plain int, and its classes cannot be patched.

**Fix.** The user's own objects hold no descriptor unless the user's source names a call that gives one, or loads a library.

**Test.** `test_a_drawn_number_is_no_descriptor_in_code_that_asks_for_none` in `tests/ranks/test_generated.py`.

**Later.** That left code that both asks for descriptors and draws. Before such a number is replaced, the source is now followed from the calls that
give descriptors and from those that draw. A number that only a draw leads to is kept. If both or neither lead to it, the block counts as lost. The
two tests after the one above show this. The expected failure before them drew nothing: it read a real descriptor's number from `/dev/fd`.

A second reader (a model) then showed that the variable got the new build's number, and its copy in `state` did not. An entry of the state now gets
the new number too, if it has the old one and the source assigns that variable to it. One that the source fills from `fileno` or `mkstemp` counts as lost.
At first a local variable of the same name counted too, as an independent tester (a model) showed. The tests are at the end of that file.
