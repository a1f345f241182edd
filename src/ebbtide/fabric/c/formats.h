/* What this library and its worker exchange. ../formats.py is the worker's copy, and says when VERSION rises. */
#pragma once
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>

enum { VERSION = 1, MAX_RANKS = 2048, CONTROL_FD = 900, PMI_FD = 901 };
enum { KEY_BYTES = 32, CACHE_LINE = 64, RING_BYTES = 512 << 10 };
enum order_kind { WELCOME = 1, ATTACH, DRAIN, SET };
enum report_kind { JOINED = 1, DETACHED, BROKEN, LEFT };
enum company { ALONE, WITH_RANKS, WITH_JOBS };
enum link_fault { CUT, FORGED, UNREACHABLE };

struct counters { /* ../events.py explains each one */
    int64_t messages_sent, messages_taken, bytes_sent, bytes_taken, collectives, waits, awaited;
    int64_t library_ns, work_ns, wait_ns, wait_cpu_ns, clock_ns, idle_ns;
};

struct settings {
    int32_t rank, ranks;
    uint32_t generation; /* which of the rank's MPI programs this is; only programs of one generation talk */
    uint32_t spin_us, company;
};

struct order {
    uint32_t version, kind, serial;
    struct settings settings;
    unsigned char key[KEY_BYTES]; /* with ATTACH */
    struct counters counters;     /* with WELCOME: the totals of the rank's earlier MPI programs */
};

struct report {
    uint32_t version, kind;
    int64_t details[3];
    struct counters counters;
};

struct place {
    int32_t box;      /* -1 if the rank is on another machine */
    int32_t core_box; /* the box that holds the clock of the core on which mpiexec would have put the rank */
    int32_t node;     /* that core's machine */
    uint16_t family, port;
    unsigned char address[16];
};

enum { GAPS = 3 };
struct gap { _Atomic int64_t start_ns, end_ns; };

/* Whose ordinary messages a sleeper can use, as sets of `sender_bit`s. Both are empty if any message may serve. */
struct interest {
    _Atomic uint64_t any_of; /* each of these senders wakes it. HAS_INTEREST is set here */
    _Atomic uint64_t all_of; /* and so does the last of these */
};

/* One rank's part of the segment, other than its ring. All zeros is a closed box. */
struct box {
    _Alignas(CACHE_LINE) _Atomic uint64_t head; /* where the next record goes; plus 1 if the box is open */
    _Atomic uint64_t seen_tail;                 /* the writers' copy of tail, which spares them a cache miss */
    _Atomic uint32_t generation;
    _Alignas(CACHE_LINE) _Atomic uint64_t tail;
    _Alignas(CACHE_LINE) _Atomic uint32_t asleep;
    _Atomic uint64_t bell; /* the address of the socket that wakes the rank, if it sleeps on sockets */
    struct interest interest; /* while it sleeps */
    _Alignas(CACHE_LINE) _Atomic int64_t core_clock_ns; /* clock.c explains these three */
    _Atomic int64_t allowed_work_ns;
    struct gap gaps[GAPS];
    _Alignas(CACHE_LINE) _Atomic uint64_t waiters[MAX_RANKS / 64]; /* the boxes of ranks that could not write here */
    uint64_t is_live;                                              /* the counters are up to date */
    struct counters counters;
    uint32_t unused[8]; /* the saved ranks of earlier releases still use these */
    _Alignas(CACHE_LINE) _Atomic int64_t core_slept_ns; /* clock.c explains these two as well */
    _Atomic int64_t node_sent_bytes;
    _Alignas(256) uint64_t partners[MAX_RANKS / 64];
};

struct segment {
    uint32_t version, box_count, cold_percent, patience_ms;
    uint64_t salt;
    _Alignas(CACHE_LINE) struct place places[MAX_RANKS];
    _Alignas(4096) struct box boxes[MAX_RANKS];
    char rings[][RING_BYTES];
};

_Static_assert(sizeof(struct box) == 1024 && offsetof(struct box, is_live) == 512, "formats.py relies on this");
_Static_assert(offsetof(struct box, allowed_work_ns) == 200, "formats.py relies on this");
_Static_assert(offsetof(struct box, partners) == 768, "formats.py relies on this");
_Static_assert(offsetof(struct segment, boxes) == 68 << 10 && sizeof(struct order) == 168, "formats.py relies on this");
