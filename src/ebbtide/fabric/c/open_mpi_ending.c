/* Open MPI 4's component for libfabric sleeps for a second in MPI_Finalize, for the sake of another provider. */
#include "fabric.h"
#include <dlfcn.h>
#include <string.h>

static unsigned (*next_sleep)(unsigned);

__attribute__((constructor)) static void find_sleep(void) { next_sleep = dlsym(RTLD_NEXT, "sleep"); }

EXPORT unsigned sleep(unsigned seconds) {
    Dl_info caller;
    if (!next_sleep) find_sleep(); /* another library's constructor has come first */
    if (seconds == 1 && dladdr(__builtin_return_address(0), &caller) && strstr(caller.dli_fname, "/mca_btl_ofi.so")) return 0;
    return next_sleep(seconds);
}
