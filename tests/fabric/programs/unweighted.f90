! Two ranks make a graph without weights, through the module mpi_f08, and print its size.
program unweighted
  use mpi_f08
  type(MPI_Comm) :: pair
  integer :: rank, ranks
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [1 - rank], MPI_UNWEIGHTED, 1, [1 - rank], MPI_UNWEIGHTED, &
                                      MPI_INFO_NULL, .false., pair)
  call MPI_Comm_size(pair, ranks)
  print *, ranks
  call MPI_Finalize()
end program
