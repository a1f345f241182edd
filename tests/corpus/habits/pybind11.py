"""Communication in a callback of a pybind11 module."""

from tests.corpus.writing import LOADS, build, cases, habit, write_probe

# Like pybind11's, its calls must return in order.
CALLS_BACK = """
const char *failure = "loader_life_support: internal error";
double go(void (*halo)(void)) {
    void *parent = GET;
    SET(&parent), halo();
    if (GET != &parent) abort();
    return SET(parent), 1;
}
"""
VARIABLE = """
static __thread void *volatile pybind11_loader_life_support;
#define GET pybind11_loader_life_support
#define SET(to) GET = to
"""
KEY = """
#include <pthread.h>
static pthread_key_t key;
__attribute__((constructor)) static void load(void) { pthread_key_create(&key, 0); }
#define GET pthread_getspecific(key)
#define SET(to) pthread_setspecific(key, to)
"""


@habit
@cases("head", [VARIABLE, KEY], ids=["version 3", "version 2"])
def nested_calls(folder, head):
    build(folder, f"#include <stdlib.h>{head}{CALLS_BACK}")
    see = "def see(self, block): return library.go(ctypes.CFUNCTYPE(None)(block.Barrier))"
    write_probe(folder, see, f"{LOADS}library = load('./libk.so')")
