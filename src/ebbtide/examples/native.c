/* Conjugate gradients for Poisson's equation on one block of a 2-D grid. It owns its loop, and calls out where an
 * MPI code would call MPI_Sendrecv and MPI_Allreduce. It has no static variables, since blocks share a process.
 *
 *     cc -O2 -shared -fPIC -o libnative.so native.c
 */

typedef void (*exchange_fn)(void); /* fills the ghost cells of p */
typedef double (*sum_fn)(double);  /* adds up a number over all blocks */

/* Each array has rows by columns cells, ghosts included; q is scratch. Makes at most `steps` steps, stopping once
 * the squared residual is at most `goal`, and returns that residual. */
double cg_steps(long rows, long columns, double *x, double *r, double *p, double *q, double rr, double goal,
                long steps, exchange_fn exchange, sum_fn sum)
{
#define EACH_CELL(k)                   \
    for (long i = 1; i < rows - 1; i++) \
        for (long k = i * columns + 1; k < (i + 1) * columns - 1; k++)

    for (long step = 0; step < steps && rr > goal; step++) {
        double pq = 0, next = 0;
        exchange();
        EACH_CELL(k) {
            q[k] = 4 * p[k] - p[k - 1] - p[k + 1] - p[k - columns] - p[k + columns];
            pq += p[k] * q[k];
        }
        double alpha = rr / sum(pq);
        EACH_CELL(k) {
            x[k] += alpha * p[k];
            r[k] -= alpha * q[k];
            next += r[k] * r[k];
        }
        next = sum(next);
        double beta = next / rr;
        EACH_CELL(k) p[k] = r[k] + beta * p[k];
        rr = next;
    }
    return rr;
}
