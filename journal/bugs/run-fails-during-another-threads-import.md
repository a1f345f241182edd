# `ebbtide.run` could fail while another thread imported a module

Status: fixed

**Found by** the fault campaign (seed 9320), whose clients compute their reference answers in several threads. One call raised "dictionary changed size during iteration".

**Cause.** `list(sys.modules.items())` is not atomic. It allocates a pair for each module, so it can start a collection, during which another thread can run.

**Fix.** It goes through a copy of the dictionary, as most such places already did. So do the three others that had the same form, for modules and for their variables.

**Cost.** Not measured. A copy of a dictionary replaces a list of its items.

**Test.** None is left: the code went when `ebbtide.run` [stopped looking at modules](../run-takes-a-class.md).
