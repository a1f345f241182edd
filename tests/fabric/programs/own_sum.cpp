// Counts the ranks with an operation of its own, through MPI's bindings for C++.
#include <cstdio>
#include <mpi.h>

static void add(const void* in, void* sums, int count, const MPI::Datatype& type) {
    for (int i = 0; i < count && type == MPI::INT; i++) static_cast<int*>(sums)[i] += static_cast<const int*>(in)[i];
}

int main() {
    MPI::Init();
    int ones[] = {1, 1}, sums[2];
    MPI::Op sum;
    sum.Init(add, true);
    MPI::COMM_WORLD.Allreduce(ones, sums, 2, MPI::INT, sum);
    sum.Free();
    std::printf("%d\n", sums[1]);
    MPI::Finalize();
}
