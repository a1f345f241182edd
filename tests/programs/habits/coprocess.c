// habit: each rank keeps a shell running behind a pair of sockets, and calls another through `system` now and then
#include "habit.h"
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

int main(int count, char** arguments) {
    begin(arguments);
    char folder[20];
    int ends[2], status;
    sprintf(folder, "rank%d", rank);
    MUST(!mkdir(folder, 0777) && !chdir(folder) && !socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends));
    pid_t shell = fork();
    if (!shell) {
        dup2(ends[1], STDIN_FILENO);
        dup2(ends[1], STDOUT_FILENO);
        execlp("sh", "sh", "-c", "sum=0; while read number; do echo $((sum += number)); done | cat; exit 7", NULL);
    }
    FILE* answers = fdopen(ends[0], "r");
    for (long step = 0, sum; step < steps; step++) {
        dprintf(ends[0], "%ld\n", value % 1000);
        mix(step % 10 ? 0 : system("echo called >> calls; exit $(wc -l < calls)"));
        MUST(fscanf(answers, "%ld", &sum) == 1);
        value += sum;
    }
    fclose(answers);
    MUST(waitpid(shell, &status, 0) == shell);
    mix(status);
    return end();
}
