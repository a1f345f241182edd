// Has an error handler of each kind called, through MPI's bindings for C++. It prints the number of ranks.
#include <cassert>
#include <cstdio>
#include <mpi.h>

static int code, ranks, calls;
static void of_communicator(MPI::Comm& it, int* error, ...) { calls += *error == code, ranks = it.Get_size(); }
static void of_window(MPI::Win& it, int* error, ...) { calls += *error == code && it.Get_group().Get_size() == ranks; }
static void of_file(MPI::File& it, int* error, ...) { calls += *error == code && it.Get_amode() == MPI::MODE_RDONLY; }

int main(int, char** arguments) {
    MPI::Init();
    code = MPI::Add_error_class();
    MPI::COMM_WORLD.Set_errhandler(MPI::Comm::Create_errhandler(of_communicator));
    MPI_Comm_call_errhandler(MPI_COMM_WORLD, code);
    MPI::Win window = MPI::Win::Create(&code, 0, 1, MPI::INFO_NULL, MPI::COMM_WORLD);
    window.Set_errhandler(MPI::Win::Create_errhandler(of_window));
    MPI_Win_call_errhandler(window, code);
    window.Free();
    MPI::File file = MPI::File::Open(MPI::COMM_SELF, arguments[0], MPI::MODE_RDONLY, MPI::INFO_NULL);
    file.Set_errhandler(MPI::File::Create_errhandler(of_file));
    MPI_File_call_errhandler(file, code);
    file.Close();
    assert(calls == 3 && MPIX_Delete_error_class(code) == MPI_SUCCESS);
    std::printf("%d\n", ranks);
    MPI::Finalize();
}
