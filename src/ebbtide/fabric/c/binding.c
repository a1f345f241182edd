/* Finds the definition that a call would have reached without our hooks. This library is preloaded, so it comes before
 * all others: also before a serial library's own stubs of MPI, and before an MPI that was loaded privately. */
#include "fabric.h"
#include <dlfcn.h>
#include <link.h>
#include <string.h>

enum { BUCKETS = 1021 };
static struct binding* _Atomic buckets[BUCKETS];

struct search {
    uintptr_t address;
    struct link_map* found;
};

static int search_object(struct dl_phdr_info* object, size_t size, void* data) {
    struct search* search = data;
    const void* dynamic_section = NULL;
    bool is_within = false;
    for (const ElfW(Phdr)* part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; part++) {
        uintptr_t start = object->dlpi_addr + part->p_vaddr;
        if (part->p_type == PT_DYNAMIC) dynamic_section = (void*)start;
        is_within |= part->p_type == PT_LOAD && search->address - start < part->p_memsz;
    }
    for (struct link_map* map = _r_debug.r_map; is_within && map; map = map->l_next)
        if (map->l_ld == dynamic_section) search->found = map;
    return is_within;
}

/* `dladdr` would also search the object's symbols, which is slow in a large library. */
static struct link_map* object_at(const void* address) {
    struct search search = {(uintptr_t)address};
    dl_iterate_phdr(search_object, &search);
    return search.found;
}

/* Looks in the object and in the libraries that it needs. */
static void* find_from(struct link_map* object, const char* name) {
    void* handle = object && *object->l_name ? dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    if (!handle) return NULL;
    void* found = dlsym(handle, name);
    dlclose(handle);
    return object_at(found) == object_at(buckets) ? NULL : found;
}

static bool is_loaded_before(struct link_map* object, struct link_map* other) {
    while (object && (object = object->l_next) != other) {}
    return object;
}

/* After a tail call, the return address is not the caller's. Any definition will then do, if there is only one. */
static void* only_definition(const char* name) {
    void* only = NULL;
    for (struct link_map* object = object_at(buckets); (object = object->l_next);) {
        void* found = find_from(object, name);
        if (found && only && found != only) die(ENOTUNIQ, "cannot tell which library's MPI a call is meant for");
        if (found) only = found;
    }
    if (!only) die(ENOSYS, name);
    return only;
}

static void* definition(const char* name, const void* call_site) {
    struct link_map* caller = object_at(call_site);
    void *global = dlsym(RTLD_NEXT, name), *private = find_from(caller, name);
    if (private && (!global || is_loaded_before(caller, object_at(global)))) return private;
    return global ? global : only_definition(name);
}

bool mpi_defines(const char* name, const void* user) { return dlsym(RTLD_NEXT, name) || find_from(object_at(user), name); }

/* The program may hold the copy that is in use. */
void* mpi_object(const char* name, const void* within_mpi) {
    return dlsym(RTLD_DEFAULT, name) ?: find_from(object_at(within_mpi), name);
}

static void describe_mpi(struct binding* binding) {
    struct link_map* object = object_at(binding->call);
    if (!object || object != object_at(find_from(object, "PMPI_T_init_thread"))) return; /* a stub, or a profiler */
    binding->count_ranks = find_from(object, "PMPI_Comm_size");
    if (find_from(object, "ompi_mpi_comm_world")) {
        binding->open_mpi_world = mpi_object("ompi_mpi_comm_world", binding->call);
    } else if (!strstr(object->l_name, "libmpi_abi")) { /* whose handles are not MPICH's own */
        binding->get_status = find_from(object, "PMPI_Request_get_status");
    }
}

const struct binding* bind_call(const char* name, const char* large_name, const void* call_site) {
    struct binding* _Atomic* bucket = &buckets[(uintptr_t)call_site % BUCKETS];
    struct binding* binding = *bucket;
    while (binding && (binding->call_site != call_site || binding->name != (large_name ? large_name : name)))
        binding = binding->next;
    if (binding) return binding;
    binding = allocate(sizeof *binding);
    *binding = (struct binding){*bucket, call_site, large_name ? large_name : name, definition(name, call_site)};
    if (large_name && mpi_defines(large_name, binding->call)) {
        binding->call = definition(large_name, call_site);
        binding->takes_large_counts = true;
    }
    struct link_map* caller = object_at(call_site);
    binding->is_from_pt2pt = caller && strstr(caller->l_name, "mca_osc_pt2pt");
    describe_mpi(binding);
    dlerror(); /* the program must not find the errors of our searches */
    while (!atomic_compare_exchange_weak(bucket, &binding->next, binding)) {}
    return binding;
}
