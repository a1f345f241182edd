// habit: half of the steps, MPI_Finalize and a last file are the work of a static object's destructor
// exits: 5
#include "habit.h"
#include <fstream>
#include <iostream>

struct Finisher {
    std::ofstream log{"log" + std::to_string(rank)};
    ~Finisher() {
        for (int step = 0; step < steps / 2; step++) mix(step);
        log << value << '\n';
        end();
    }
};

int main(int count, char** arguments) {
    begin(arguments);
    std::ios::sync_with_stdio(false);
    static Finisher finisher;
    for (int step = 0; step < steps / 2; step++) {
        try {
            throw step;
        } catch (int thrown) {
            mix(thrown);
            finisher.log << value << '\n';
            std::cout << '[' << rank << "] " << std::string(3000, 'a' + value % 26) << '\n';
            std::cerr << '.';
        }
    }
    return rank == 1 ? 5 : 0;
}
