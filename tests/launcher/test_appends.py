"""Appends that pass the tracer are saved, moved and rolled back like any other write."""

from array import array

import pytest

from ebbtide.job.api import JobError
from tests.launcher.rig import OFTEN, build, program_spec, run, touching
from tests.small_disk import SmallDisk, may_mount

# Each word of a file is its own index, apart from the first, which is rewritten now and then.
WRITER = r"""
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

static int rank, ticks, tick_file, pair_file;
static int opened(const char* kind, int flags) {
    char name[40];
    sprintf(name, "%s.%d", kind, flags & O_APPEND ? 0 : rank);
    return open(name, O_WRONLY | O_CREAT | flags, 0600);
}
static void put(int file, int word) { if (write(file, &word, sizeof word) != sizeof word) _exit(9); }
static void tick(int number) { put(tick_file, ticks++); }
static void* pair(void* unused) {
    for (int turn = 0; turn < 20; turn++) put(pair_file, 7);
    return NULL;
}

int main(int count, char** words) {
    sigset_t alarm;
    sigemptyset(&alarm), sigaddset(&alarm, SIGALRM), pthread_sigmask(SIG_BLOCK, &alarm, NULL);
    MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int data = opened("data", 0), log = opened("log", O_APPEND), steps = 0, ends = 0;
    tick_file = opened("ticks", 0), pair_file = opened("pair", 0), signal(SIGALRM, tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
    for (pthread_t other; !ends; steps++) {
        pthread_create(&other, NULL, pair, NULL), pair(NULL), pthread_join(other, NULL);
        pthread_sigmask(SIG_UNBLOCK, &alarm, NULL);
        for (int word = 0; word < 2000; word++) put(data, 2000 * steps + word);
        for (int word = 0; word < 10; word++) put(log, 2 * (10 * steps + word) + rank);
        pthread_sigmask(SIG_BLOCK, &alarm, NULL);
        lseek(data, 0, SEEK_SET), put(data, steps + 1), lseek(data, 0, SEEK_END);
        ends = !access(words[1], F_OK), MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    printf("%d %d\n", steps, ticks);
    return MPI_Finalize();
}
"""


def built(folder, source):
    (folder := folder / "code").mkdir()
    (folder / "main.c").write_text(source)
    build(folder / "main.c", folder / "main")
    return folder


@pytest.mark.parametrize("shares_a_file", [False, True])
def test_each_word_is_in_its_file_once_after_moves_and_rollbacks(tmp_path, shares_a_file):
    """A thread that has shared a file gets no more leases."""
    folder = built(
        tmp_path, WRITER if shares_a_file else WRITER.replace(", pair(NULL), pthread_join", ", pthread_join")
    )
    outcome, _ = run(program_spec(["./main", str(stop := tmp_path / "stop")], 2), folder, OFTEN, touching(stop))
    words = {name: array("i", data).tolist() for name, data in outcome.files.items()}
    assert outcome.status == 0
    for rank in range(2):
        steps, ticks = map(int, outcome.printed[rank, 1].split())
        assert words[f"data.{rank}"] == [steps, *range(1, 2000 * steps)]
        assert words[f"ticks.{rank}"] == list(range(ticks))
        assert words[f"pair.{rank}"] == [7] * 20 * steps * (1 + shares_a_file)
        assert [word for word in words["log.0"] if word % 2 == rank] == list(range(rank, 20 * steps, 2))


HEEDLESS = """
#include <fcntl.h>
#include <unistd.h>
int main(void) {
    static char bytes[4096];
    for (int file = creat("data", 0600); write(file, bytes, sizeof bytes) > 0;) continue;
    return unlink("data");
}
"""


@may_mount
def test_a_full_disk_is_named_though_the_program_would_go_on(tmp_path, monkeypatch):
    folder = built(tmp_path, HEEDLESS)
    monkeypatch.setenv("TMPDIR", str(SmallDisk(tmp_path / "disk", 32).folder))
    monkeypatch.setattr("tempfile.tempdir", None)
    with pytest.raises(JobError, match="full"):
        run(program_spec(["./main"], 1), folder)


@may_mount
def test_a_write_that_a_full_disk_cuts_short_is_named_too(tmp_path, monkeypatch):
    """The shorter writes pass the tracer, and the longer one is the program's first."""
    monkeypatch.setenv("TMPDIR", str(SmallDisk(tmp_path / "disk", 32).folder))
    monkeypatch.setattr("tempfile.tempdir", None)
    for size in "999999", "40 << 20":
        (top := tmp_path / size).mkdir()
        folder = built(top, HEEDLESS.replace("4096", size).replace("> 0;", "== sizeof bytes;"))
        with pytest.raises(JobError, match="full"):
            run(program_spec(["./main"], 1), folder)
