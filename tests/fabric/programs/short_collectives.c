/* Each rank prints a hash of what many short reductions have given it. Their operands round differently in each order,
 * and include zeros of both signs and NaNs, of which a maximum keeps the one that is on a certain side. */
#include <math.h>
#include <mpi.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { MOST = 600 };
static int rank;

static uint64_t mixed(uint64_t hash, const void* bytes, size_t size) {
    for (size_t i = 0; i < size; i++) hash = (hash ^ ((const uint8_t*)bytes)[i]) * 1099511628211;
    return hash;
}

static uint64_t reduce_all_ways(MPI_Comm ranks, unsigned seed) {
    uint64_t hash = 0;
    for (int count = 1; count < MOST; count += 1 + count / 5) {
        double wide[MOST], odd[MOST], wide_result[MOST];
        float narrow[MOST];
        int whole[2 * MOST];
        for (int i = 0; i < count; i++) {
            narrow[i] = wide[i] = ldexp(rand_r(&seed) / (double)RAND_MAX - 0.5, rand_r(&seed) % 6);
            odd[i] = (double[]){0.0, -0.0, NAN}[rand_r(&seed) % 3];
            whole[2 * i] = rand_r(&seed) % 3, whole[2 * i + 1] = rank;
        }
        for (int way = 0; way < 4; way++) {
            MPI_Op operation = (MPI_Op[]){MPI_SUM, MPI_PROD, MPI_MAX, MPI_MIN}[way];
            MPI_Allreduce(way < 2 ? wide : odd, wide_result, count, MPI_DOUBLE, operation, ranks);
            hash = mixed(hash, wide_result, count * sizeof *wide);
        }
        MPI_Allreduce(MPI_IN_PLACE, narrow, count, MPI_FLOAT, MPI_SUM, ranks);
        MPI_Allreduce(MPI_IN_PLACE, whole, count, MPI_2INT, MPI_MAXLOC, ranks);
        MPI_Allreduce(MPI_IN_PLACE, whole, count, MPI_INT, MPI_BXOR, ranks);
        MPI_Barrier(ranks);
        hash = mixed(mixed(hash, narrow, count * sizeof *narrow), whole, 2 * count * sizeof *whole);
    }
    return hash;
}

static void* in_a_thread(void* ranks) { return (void*)reduce_all_ways(*(MPI_Comm*)ranks, rank + 1000); }

static int reduce_at_the_end(MPI_Comm ranks, int key, void* hash, void* unused) {
    *(uint64_t*)hash ^= reduce_all_ways(ranks, rank + 2000);
    return 0;
}

/* Rank 0 enters the barrier before its broadcast has gone, and the others only once that has come. */
static int with_a_request_open(void) {
    static int cells[1 << 18];
    MPI_Request request;
    cells[0] = rank + 7;
    MPI_Ibcast(cells, sizeof cells / sizeof *cells, MPI_INT, 0, MPI_COMM_WORLD, &request);
    if (rank) MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return cells[0];
}

int main(int count, char** words) {
    int level, key;
    MPI_Init_thread(0, 0, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    uint64_t hash = reduce_all_ways(MPI_COMM_WORLD, rank) + with_a_request_open();
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, reduce_at_the_end, &key, NULL);
    for (int parts = 1; parts <= 3; parts++) { /* each part gets the handle of the last, with other members */
        MPI_Comm part;
        MPI_Comm_split(MPI_COMM_WORLD, rank % parts, -rank, &part);
        hash = hash * 3 + reduce_all_ways(part, rank + 100 * parts);
        MPI_Comm_set_attr(part, key, &hash);
        MPI_Comm_free(&part);
    }
    if (count > 1) {
        MPI_Comm copies[2];
        pthread_t other;
        void* its_hash;
        MPI_Comm_dup(MPI_COMM_WORLD, &copies[0]), MPI_Comm_dup(MPI_COMM_WORLD, &copies[1]);
        pthread_create(&other, NULL, in_a_thread, &copies[1]);
        hash = hash * 3 + reduce_all_ways(copies[0], rank + 3000);
        pthread_join(other, &its_hash);
        hash = hash * 3 + (uint64_t)its_hash;
    }
    printf("%lx\n", hash);
    return MPI_Finalize();
}
