! habit: with mpif.h, OpenMP's threads keep private sums, and rank 0 reads standard input in parts of a line
! flags: -fopenmp
! stdin: rows
program threadprivate_deck
  implicit none
  include 'mpif.h'
  interface
    subroutine usleep(microseconds) bind(c)
      integer, value :: microseconds
    end subroutine
  end interface
  integer :: rank, error, step, steps, number, total
  integer, save :: own = 0
  !$omp threadprivate(own)
  real :: nap
  character(20) :: word
  call get_command_argument(1, word)
  read (word, *) steps
  call get_command_argument(2, word)
  read (word, *) nap
  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  total = rank
  do step = 1, steps
    if (rank == 0 .and. mod(step, 2) == 1) read (*, '(i2)', advance='no') number
    if (rank == 0 .and. mod(step, 2) == 0) read (*, '(i5)') number
    call mpi_bcast(number, 1, mpi_integer, 0, mpi_comm_world, error)
    !$omp parallel num_threads(3) reduction(+:total)
    own = mod(7 * own + number, 10007)
    call usleep(int(1e6 * nap))
    total = total + own
    !$omp end parallel
    write (20 + rank, *) total
  end do
  print '(a, i0, a, i0)', '[', rank, '] end: ', total
  call mpi_finalize(error)
end program
