// habit: each rank keeps a shell running behind two named pipes, and calls another through `system` now and then
#include "habit.h"
#include <sys/stat.h>

int main(int count, char** arguments) {
    begin(arguments);
    char folder[20];
    sprintf(folder, "rank%d", rank);
    MUST(!mkdir(folder, 0777) && !chdir(folder) && !mkfifo("in", 0600) && !mkfifo("out", 0600));
    MUST(!system("(sum=0; while read number; do echo $((sum += number)); done) < in > out &"));
    FILE* questions = fopen("in", "w");
    FILE* answers = fopen("out", "r");
    for (long step = 0, sum; step < steps; step++) {
        fprintf(questions, "%ld\n", value % 1000);
        fflush(questions);
        mix(step % 10 ? 0 : system("echo called >> calls; exit $(wc -l < calls)"));
        MUST(fscanf(answers, "%ld", &sum) == 1);
        value += sum;
    }
    fclose(questions);
    MUST(!unlink("in") && !unlink("out"));
    return end();
}
