/* The load's MPI program. It knows nothing of Ebbtide. models.py says what it must print and write.
 *
 *     braid SEED STEPS NAP_MS BALLAST_KIB EXIT_STATUS PAD [OUTSIDE_FOLDER]
 *
 * Rank 0 reads a number from standard input at every 8th step. Every value depends on all earlier ones of all ranks. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define P 2147483647LL
#define WIDE 20000
typedef long long num;

static void spend(num microseconds) { /* computing, if they are negative */
    if (microseconds >= 0) usleep(microseconds);
    for (clock_t end = clock() - microseconds; microseconds < 0 && clock() < end;)
        for (volatile int k = 0; k < 20000; k++) {}
}

static num number_in(const char *name) {
    num value = 0;
    FILE *f = fopen(name, "r");
    if (f && (fscanf(f, "%lld", &value) != 1 || fclose(f))) MPI_Abort(MPI_COMM_WORLD, 97);
    return value;
}

/* Prints what `put` has sent. Rank 0 removes once.txt, so it would print an edit that came twice twice. */
static void report_edits(int r, num i) {
    static num last;
    num knob = number_in("knob.txt");
    if (knob != last) printf("K %d %lld %lld\n", r, i, last = knob), fflush(stdout);
    if (r == 0 && !access("once.txt", F_OK) && !rename("once.txt", "taken.txt"))
        printf("C 0 %lld %lld\n", i, number_in("taken.txt")), fflush(stdout), unlink("taken.txt");
}

int main(int argc, char **argv) {
    int r, n;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &r);
    MPI_Comm_size(MPI_COMM_WORLD, &n);
    num seed = atoll(argv[1]), steps = atoll(argv[2]), nap = atoll(argv[3]), cells = atoll(argv[4]) * 128, deck, x;
    int status = atoi(argv[5]), pad = atoi(argv[6]);
    num *ballast = malloc(cells * sizeof(num)), *out = malloc(WIDE * sizeof(num)), *in = malloc(WIDE * sizeof(num));
    char a[600], b[600];
    FILE *f = fopen("deck.txt", "r"), *log, *outside = NULL;
    if (!f || fscanf(f, "%lld", &deck) != 1) MPI_Abort(MPI_COMM_WORLD, 90);
    fclose(f);
    x = seed + deck + r;
    for (num k = 0; k < cells; k++) ballast[k] = k * 31 + r;
    sprintf(a, "rank%d", r), mkdir(a, 0777);
    sprintf(a, "rank%d/log.txt", r), log = fopen(a, "a");
    sprintf(a, "rank%d/table.txt", r);
    int table = open(a, O_RDWR | O_CREAT, 0666);
    if (argc > 7) sprintf(a, "%s/outside-%d.txt", argv[7], r), outside = fopen(a, "a");
    if (!log || table < 0 || (argc > 7 && !outside)) MPI_Abort(MPI_COMM_WORLD, 91);
    for (num i = 0; i < steps; i++) {
        num fed = 0, total, old = 0, width = i % 5 == 2 ? WIDE : 1;
        MPI_Request both[2];
        if (i % 8 == 0) {
            if (r == 0 && scanf("%lld", &fed) != 1) fed = 1;
            MPI_Bcast(&fed, 1, MPI_LONG_LONG, 0, MPI_COMM_WORLD);
        }
        for (num k = 0; k < width; k++) out[k] = x + k;
        MPI_Isend(out, width, MPI_LONG_LONG, (r + 1) % n, 0, MPI_COMM_WORLD, both);
        spend(nap * ((i / 60 + seed) % 3 == 0 ? 300 : (i + r) % 2 ? 1300 : 700)); /* with a message in flight */
        MPI_Irecv(in, width, MPI_LONG_LONG, (r + n - 1) % n, 0, MPI_COMM_WORLD, both + 1);
        MPI_Waitall(2, both, MPI_STATUSES_IGNORE);
        MPI_Allreduce(&x, &total, 1, MPI_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (pread(table, a, 11, i % 7 * 11) == 11) a[11] = 0, old = atoll(a); /* what it wrote 7 steps ago */
        num slot = i * 4099 % cells, earlier = i / 2 * 4099 % cells;
        x = (x * 48271 + (in[0] + in[width - 1]) * 7 + total + i + fed + old + ballast[earlier]) % P;
        ballast[slot] = x;
        sprintf(a, "%10lld\n", x);
        if (pwrite(table, a, 11, i % 7 * 11) != 11) MPI_Abort(MPI_COMM_WORLD, 92);
        fprintf(log, "%lld %lld\n", i, x), fflush(log);
        if (outside && i % 3 == 0) fprintf(outside, "%lld %lld\n", i, x), fflush(outside);
        if ((i + r) % 3 == 0) printf("O %d %lld %0*lld\n", r, i, pad, x), fflush(stdout);
        if ((i + r) % 11 == 0) fprintf(stderr, "E %d ", r), fprintf(stderr, "%lld %lld\n", i, x);
        report_edits(r, i);
        if (i % 20 == 9) {
            sprintf(a, "rank%d/draft", r), sprintf(b, "rank%d/dump-%lld.txt", r, i);
            if (!(f = fopen(a, "wx"))) MPI_Abort(MPI_COMM_WORLD, 93);
            fprintf(f, "%lld\n", x), fclose(f);
            if (rename(a, b)) MPI_Abort(MPI_COMM_WORLD, 94);
            sprintf(b, "rank%d/dump-%lld.txt", r, i - 40);
            if (i >= 40 && unlink(b)) MPI_Abort(MPI_COMM_WORLD, 95);
        }
    }
    if (r == 0) {
        num rest = 0, one;
        while (scanf("%lld", &one) == 1) rest += one;
        if (unlink("stale.txt") || !(f = fopen("notes.txt", "a"))) MPI_Abort(MPI_COMM_WORLD, 96);
        fprintf(f, "%lld %lld\n", x, rest), fclose(f);
    }
    num last_look = time(NULL);
    report_edits(r, steps);
    printf("T %d %lld %lld\n", r, steps, last_look);
    printf("O %d end %lld\n", r, x);
    MPI_Finalize();
    return r == n - 1 ? status : 0;
}
