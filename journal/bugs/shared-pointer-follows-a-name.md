# Open MPI's shared file pointer started again when its folder was replaced

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** A program had a file open through MPI-IO, and did `mv out out.1; mkdir out`. Another rank's next `MPI_File_write_shared` overwrote the first records, and the job completed. After only the rename it aborted.

**Cause.** [Our counter for the pointer](jobs-share-their-ids.md) is made at its first use, and each rank opened it then by its whole path.

**Fix.** Each rank holds the folder open from `MPI_File_open` on, and finds the counter there. A rank that reaches the file through another folder than rank 0 does still goes by rank 0's path.

**Cost.** One descriptor and one barrier for each open file, which was not measured.

At first a rank could not be saved once that folder had been deleted, as the same tester found. Now an image can hold a deleted folder's `O_PATH` descriptor. Earlier releases would restore that as an empty file.

**Test.** `test_a_shared_pointer_follows_its_file_when_the_folder_is_renamed` and `test_a_rank_moves_while_it_holds_the_path_of_a_deleted_folder`.
