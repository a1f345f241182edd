# The blocks of `ebbtide.run` drew from the caller's bit generator

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** A job that passed a bit generator's `state_address` to a Numba kernel got other numbers under `ebbtide.run` than on a cluster.

**Cause.** The address was copied as a number, so it still led into the caller's generator.

**Fix.** Such an address is replaced by that of the block's copy of the generator.

**Test.** `test_the_address_of_a_bit_generators_state_leads_to_the_blocks_own`.
