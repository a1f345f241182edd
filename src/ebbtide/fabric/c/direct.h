/* Messages that bypass MPI, for the calls of a Python job's block. Only one thread uses these, without the lock. */
#pragma once
#include <stdbool.h>
#include <stdint.h>

#define EXPORT __attribute__((visibility("default")))

/* Never waits. Returns whether bytes are left over, which must stay as they are until a flush unless `copies`. */
EXPORT bool ebbtide_send(int to, uint64_t tag, char* bytes, int64_t size, bool copies);
EXPORT void ebbtide_flush(int to);
/* Frees the caller's bytes as a flush does, but copies them once the receiver takes none. Returns whether it has. */
EXPORT int ebbtide_let_go(int to);

/* Gives a message its room, and reads what has come if it `polls`. Returns whether all rooms are full. If not,
 * `ebbtide_await` must follow. */
EXPORT bool ebbtide_expect(int from, uint64_t tag, char* room, int64_t size, bool polls);
EXPORT void ebbtide_await(void);
EXPORT void ebbtide_put_back(int from, uint64_t tag, char* bytes, int64_t size); /* for the next receive */

/* MPI moves the job's own messages only within its calls, so a wait here calls this whenever MPI may have work. */
extern EXPORT void (*ebbtide_serve_mpi)(void);
