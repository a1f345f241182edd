/* pointers FILE: reads a file of 1000 ints, each its own index, through MPI-IO. It prints what is wrong, and then "done". */
#include <dirent.h>
#include <libgen.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

#define CHECK(condition) ((condition) || printf("wrong in line %d: %s\n", __LINE__, #condition))

int main(int count, char** arguments) {
    int rank, ranks, cell, sum = 0;
    struct stat before, after;
    MPI_File file;
    MPI_Offset position;
    MPI_Status status;
    char* folder = dirname(strdup(arguments[1]));
    stat(folder, &before);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    CHECK(MPI_File_open(MPI_COMM_WORLD, "/no/such/file", MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    CHECK(!MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
    MPI_File_read_at_all(file, 10 + rank, &cell, 1, MPI_INT, &status);
    CHECK(cell == 10 + rank);
    stat(folder, &after);
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(!memcmp(&before.st_mtim, &after.st_mtim, sizeof before.st_mtim));
    for (int start = 0; start <= 500; start += 500, sum = 0) {
        MPI_File_seek_shared(file, start, MPI_SEEK_SET);
        MPI_File_read_ordered(file, &cell, 1, MPI_INT, &status);
        CHECK(cell == start + rank);
        for (int turn = 0; turn < 50; turn++, sum += cell - start - ranks)
            MPI_File_read_shared(file, &cell, 1, MPI_INT, &status);
        MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        CHECK(sum == 50 * ranks * (50 * ranks - 1) / 2);
        MPI_File_get_position_shared(file, &position);
        CHECK(position == start + 51 * ranks);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_File_close(&file);
    puts("done");
    return MPI_Finalize();
}
