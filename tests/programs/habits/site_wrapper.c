// habit: a script sets the loader's variables and the limits anew, and runs the solver behind other programs
#include "habit.h"

int main(int count, char** arguments) {
    begin(arguments);
    for (int step = 0; step < steps; step++) {
        mix(step);
        printf("[%d] %ld\n", rank, value);
    }
    return end();
}
