// habit: a timer's thread and a timer's descriptor pace the steps, an alarm guards them, and no clock may go back
#include "habit.h"
#include <semaphore.h>
#include <signal.h>
#include <sys/timerfd.h>

static sem_t ticks;
static void tick(union sigval unused) { sem_post(&ticks); }

int main(int count, char** arguments) {
    begin(arguments);
    timer_t timer;
    struct itimerspec often = {{0, 3000000}, {0, 3000000}};
    int descriptor = timerfd_create(CLOCK_MONOTONIC, 0);
    sem_init(&ticks, 0, 0);
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = tick};
    MUST(!timer_create(CLOCK_MONOTONIC, &event, &timer) && !timerfd_settime(descriptor, 0, &often, NULL));
    alarm(1000);
    for (long step = 0, expired; step < steps; step++) {
        double wall = MPI_Wtime(), processor = clock();
        MUST(!timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 5000000}}, NULL));
        mix(read(descriptor, &expired, sizeof expired));
        MUST(!sem_wait(&ticks) && MPI_Wtime() > wall && clock() >= processor && alarm(1000) > 0);
    }
    return end();
}
