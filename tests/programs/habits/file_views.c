// habit: a non-blocking write through a strided view is always under way, beside a file that is deleted on closing
#include "habit.h"

int main(int count, char** arguments) {
    begin(arguments);
    MPI_File kept, scratch;
    MPI_Datatype strided;
    MPI_Request writing;
    int mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    MUST(!MPI_File_open(MPI_COMM_WORLD, "field.bin", mode, MPI_INFO_NULL, &kept));
    MUST(!MPI_File_open(MPI_COMM_WORLD, "scratch.bin", mode | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &scratch));
    MPI_Type_create_resized(MPI_LONG, 0, ranks * sizeof(long), &strided);
    MPI_Type_commit(&strided);
    MPI_File_set_view(kept, rank * sizeof(long), MPI_LONG, strided, "native", MPI_INFO_NULL);
    for (int step = 0; step < steps; step += 2) {
        long written = value, read;
        MPI_File_iwrite(kept, &written, 1, MPI_LONG, &writing);
        MPI_File_write_at_all(scratch, rank * sizeof(long), &value, 1, MPI_LONG, MPI_STATUS_IGNORE);
        mix(0);
        MPI_File_read_at(scratch, left * sizeof(long), &read, 1, MPI_LONG, MPI_STATUS_IGNORE);
        mix(read);
        MPI_Wait(&writing, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&kept);
    MPI_File_close(&scratch);
    MPI_Type_free(&strided);
    return end();
}
