/* Open MPI 4's component for libfabric sleeps for a second in MPI_Finalize, for the sake of another provider. */
#include "fabric.h"
#include <dlfcn.h>
#include <string.h>

static unsigned (*next_sleep)(unsigned);

__attribute__((constructor)) static void find_sleep(void) { next_sleep = dlsym(RTLD_NEXT, "sleep"); }

/* `dladdr` waits for the loader, which may be waiting for this thread. So it is asked only once MPI has closed. */
static bool is_the_components(const void* call_site) {
    Dl_info caller;
    return job_generation && !is_joined && dladdr(call_site, &caller) && strstr(caller.dli_fname, "/mca_btl_ofi.so");
}

EXPORT unsigned sleep(unsigned seconds) {
    if (!next_sleep) find_sleep(); /* another library's constructor has come first */
    if (seconds == 1 && is_the_components(__builtin_return_address(0))) return 0;
    return next_sleep(seconds);
}
