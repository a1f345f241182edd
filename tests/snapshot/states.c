/* `states NAME` sets up one kind of kernel state, waits at a gate while it is moved and rolled back, and checks it. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <execinfo.h>
#include <fcntl.h>
#include <fenv.h>
#include <immintrin.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

#define CHECK(x) ((x) ? 0 : (printf("line %d: %s (errno %d)\n", __LINE__, #x, errno), exit(1), 0))
/* Each case says what must become of it with namespaces, and without: RESTORED, or the name of a Refusal. */
#define CASE(name, with_namespaces, plain) void case_##name(void)
#define PAGE 4096
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define UNTIL_THE_GATE_OPENS for (ready(); gate_is_shut();)

static char text[1 << 16], other_stack[1 << 16], sent[1 << 20], received[1 << 20];
static volatile int signals_caught, signal_value, on_other_stack;
static pthread_t thread;
static pthread_mutex_t mutex;
static pthread_cond_t condition;
static int ends[2];

static int gate_is_shut(void) { return access(getenv("GATE"), F_OK); }
static void ready(void) { puts("ready"), fflush(stdout); }
static void* idle(void* unused) {
  while (gate_is_shut()) usleep(5000);
  return 0;
}
static void gate(void) { ready(), idle(0); }
static void start(void* (*body)(void*)) { CHECK(!pthread_create(&thread, 0, body, 0)); }
static void* join(void) {
  void* result;
  CHECK(!pthread_join(thread, &result));
  return result;
}
static char* map(size_t size, int protection, int flags) { return mmap(0, size, protection, MAP_ANONYMOUS | flags, -1, 0); }
static double now(int clock) {
  struct timespec time;
  CHECK(!clock_gettime(clock, &time));
  return time.tv_sec + time.tv_nsec * 1e-9;
}
static int file_has(const char* path, const char* word) {
  int file = open(path, O_RDONLY);
  CHECK(file >= 0);
  text[read(file, text, sizeof text - 1)] = 0;
  close(file);
  return strstr(text, word) != 0;
}
static int make_file(const char* path, const char* contents) {
  int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0644);
  CHECK(write(file, contents, strlen(contents)) > 0);
  return file;
}
static char* temporary(const char* name) {
  char* path;
  asprintf(&path, "%s/%s", getenv("TMPDIR"), name);
  return path;
}
static int mapping_has(void* address, const char* flag) {
  FILE* maps = fopen("/proc/self/smaps", "r");
  char *from, *to;
  for (int inside = 0; fgets(text, 999, maps) && !(inside && !memcmp(text, "VmFlags", 7));)
    if (sscanf(text, "%p-%p ", &from, &to) == 2) inside = from <= (char*)address && (char*)address < to;
  fclose(maps);
  return strstr(text, flag) != 0;
}
static void handler(int number, siginfo_t* info, void* context) {
  char here;
  signals_caught++, signal_value = info->si_value.sival_int;
  on_other_stack = &here > other_stack && &here < other_stack + sizeof other_stack;
}
static void handle(int number, int flags) {
  sigaction(number, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags}, 0);
}
static sigset_t* only(int number) { /* 0 stands for all signals */
  static __thread sigset_t set;
  sigemptyset(&set);
  number ? sigaddset(&set, number) : sigfillset(&set);
  return &set;
}
static void make_mutex(int type, int robust, int protocol) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_settype(&kind, type);
  pthread_mutexattr_setrobust(&kind, robust);
  pthread_mutexattr_setprotocol(&kind, protocol);
  pthread_mutex_init(&mutex, &kind);
}
static int status_of(int child) {
  int status;
  CHECK(waitpid(child, &status, __WALL) == child);
  return status;
}
static int idle_child(void) {
  int child = fork();
  if (!child) idle(0), _exit(0);
  return child;
}
static void* until_a_signal(void* unused) {
  while (!signals_caught) usleep(5000);
  return 0;
}

/* Memory */

CASE(protections, RESTORED, RESTORED) {
  char *memory = map(2 * PAGE, READ_WRITE, MAP_PRIVATE), *reserved = map(1L << 36, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE);
  memory[0] = 1, memory[PAGE] = 2;
  mprotect(memory, PAGE, PROT_NONE), mprotect(memory + PAGE, PAGE, PROT_READ);
  gate();
  CHECK(write(1, memory, 1) < 0 && !mapping_has(memory + PAGE, " wr"));
  mprotect(memory, PAGE, PROT_READ);
  CHECK(memory[0] == 1 && memory[PAGE] == 2 && mapping_has(reserved, " nr"));
}
CASE(advice, RESTORED, RESTORED) {
  char* memory = map(3 * PAGE, READ_WRITE, MAP_PRIVATE);
  memory[0] = memory[PAGE] = 5;
  madvise(memory, PAGE, MADV_DONTFORK), madvise(memory + PAGE, PAGE, MADV_WIPEONFORK);
  CHECK(!mlock(memory + 2 * PAGE, PAGE));
  gate();
  CHECK(memory[0] == 5 && memory[PAGE] == 5);
  CHECK(mapping_has(memory, " dc") && mapping_has(memory + PAGE, " wf") && mapping_has(memory + 2 * PAGE, " lo"));
}
CASE(locked_guard_page, RESTORED, RESTORED) { /* as every thread has after mlockall */
  char* memory = map(PAGE, READ_WRITE, MAP_PRIVATE);
  CHECK(!mlock(memory, PAGE) && !mprotect(memory, PAGE, PROT_NONE)), gate(), CHECK(mapping_has(memory, " lo"));
}
CASE(scattered_pages, RESTORED, RESTORED) {
  char* memory = map(6000 * PAGE, READ_WRITE, MAP_PRIVATE);
  for (int page = 0; page < 6000; page += 2) memory[page * PAGE] = page % 101, mprotect(memory + page * PAGE, PAGE, PROT_READ);
  gate();
  for (int page = 0; page < 6000; page++) CHECK(memory[page * PAGE] == (page % 2 ? 0 : page % 101));
}
static int depth(int left) {
  volatile char frame[PAGE];
  frame[0] = 1;
  return left ? depth(left - 1) + frame[0] : 0;
}
CASE(stack_growth, RESTORED, RESTORED) { gate(), CHECK(depth(1500) == 1500); }
CASE(room_for_a_large_stack, RESTORED, RESTORED) { /* the test needs a host without address randomisation to fail */
  struct rlimit limit;
  getrlimit(RLIMIT_STACK, &limit);
  if (limit.rlim_cur != 1 << 30) {
    limit.rlim_cur = 1 << 30;
    CHECK(!setrlimit(RLIMIT_STACK, &limit) && !execl("/proc/self/exe", "states", "room_for_a_large_stack", NULL));
  }
  gate();
  char* memory = map(200 << 20, READ_WRITE, MAP_PRIVATE);
  CHECK(memory > (char*)&limit || (char*)&limit - memory > (1 << 30) + (190 << 20));
}
CASE(untouched_memory, RESTORED, RESTORED) {
  int size = 64 << 20, resident;
  volatile char *private = map(size, READ_WRITE, MAP_PRIVATE), *shared = map(size, READ_WRITE, MAP_SHARED);
  for (int at = 0; at < size; at += PAGE) CHECK(!private[at]);
  private[size / 2] = shared[size / 2] = shared[5] = 1;
  gate();
  CHECK(file_has("/proc/self/statm", " ") && sscanf(text, "%*d %d", &resident) && resident < size / PAGE / 4);
  CHECK(!mincore((char*)shared, size, text) && !text[size / PAGE / 4]);
  CHECK(private[size / 2] && shared[size / 2] && shared[5] && !shared[size - 1]);
}
CASE(heap_growth, RESTORED, RESTORED) {
  ready();
  char *memory = sbrk(5000), *end = sbrk(0);
  memory[0] = 9;
  idle(0);
  CHECK(sbrk(1 << 20) == end && memory[0] == 9);
  end[99999] = 1;
}
CASE(private_map, RESTORED, RESTORED) {
  char* memory = mmap(0, PAGE, READ_WRITE, MAP_PRIVATE, make_file("m \xff", "abc"), 0);
  memory[1] = 'X';
  gate();
  CHECK(!strcmp(memory, "aXc") && file_has("m \xff", "abc"));
  madvise(memory, PAGE, MADV_DONTNEED);
  CHECK(memory[1] == 'b');
}
CASE(shared_map, RESTORED, RESTORED) {
  int file = make_file("m\nn", "abc");
  char *memory = mmap(0, PAGE, READ_WRITE, MAP_SHARED, file, 0), count = 'b';
  close(file);
  UNTIL_THE_GATE_OPENS memory[1]++, count++, usleep(999);
  CHECK(memory[1] == count);
  memory[1] = 'X';
  CHECK(file_has("m\nn", "aXc"));
}
CASE(deleted_map, RESTORED, RESTORED) {
  int file = make_file("m", "abc");
  char* memory = mmap(0, 3 * PAGE, PROT_READ, MAP_PRIVATE, file, 0);
  close(file), unlink("m");
  gate();
  CHECK(!strcmp(memory, "abc"));
}
CASE(deleted_map_that_grows, RESTORED, RESTORED) {
  int file = make_file("m", "abc");
  char *own = mmap(0, PAGE, READ_WRITE, MAP_PRIVATE, file, 0), *shared = mmap(0, PAGE, PROT_READ, MAP_SHARED, file, 0);
  *own = 'X', pwrite(file, "z", 1, 5 * PAGE), close(file), unlink("m"), gate();
  own = mremap(own, PAGE, 6 * PAGE, MREMAP_MAYMOVE), shared = mremap(shared, PAGE, 6 * PAGE, MREMAP_MAYMOVE);
  CHECK(*own == 'X' && *shared == 'a' && own[5 * PAGE] == 'z' && shared[5 * PAGE] == 'z');
}
CASE(memfd, RESTORED, RESTORED) {
  int file = memfd_create("x", 0);
  ftruncate(file, 2 * PAGE);
  char *one = mmap(0, PAGE, READ_WRITE, MAP_SHARED, file, PAGE), *two = mmap(0, PAGE, READ_WRITE, MAP_SHARED, file, PAGE);
  one[0] = 1;
  gate();
  one[1] = 2;
  CHECK(two[1] == 2 && pread(file, text, 2, PAGE) == 2 && text[0] == 1 && text[1] == 2);
}
CASE(named_semaphore, RESTORED, RESTORED) {
  int value;
  sem_t* semaphore = sem_open("/states", O_CREAT | O_EXCL, 0600, 3);
  CHECK(semaphore != SEM_FAILED);
  gate();
  sem_wait(semaphore);
  CHECK((semaphore = sem_open("/states", 0)) != SEM_FAILED && !sem_getvalue(semaphore, &value) && value == 2);
}
CASE(the_stubs_addresses, MAPPING, MAPPING) {
  CHECK(mmap((void*)0x200001f00000, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
  gate();
}

/* Files */

CASE(offsets, RESTORED, RESTORED) {
  int first = make_file("o", "abcdef"), copy = dup(first);
  int second = open("o", O_RDONLY | O_CLOEXEC), third = open("o", O_RDONLY);
  lseek(first, 1, SEEK_SET), dup2(second, 700);
  gate();
  read(first, text, 1), read(copy, text + 1, 1), read(second, text + 2, 1), read(700, text + 3, 1), read(third, text + 4, 1);
  CHECK(!strcmp(text, "bcaba") && fcntl(second, F_GETFD) && !fcntl(700, F_GETFD) && dup(0) == third + 1);
}
CASE(devices_and_folders, RESTORED, RESTORED) {
  int zero = open("/dev/zero", O_RDONLY), folder = open(".", O_PATH), output = open("/dev/stdout", O_WRONLY);
  make_file("a", "abc");
  gate();
  CHECK(read(zero, text, 9) == 9 && read(openat(folder, "a", O_RDONLY), text, 9) == 3 && !write(output, "", 0));
}
CASE(deleted_file, RESTORED, RESTORED) {
  FILE* nameless = tmpfile();
  int deleted = make_file("d", "xyz");
  fputs("abc", nameless), fflush(nameless), unlink("d");
  gate();
  rewind(nameless);
  CHECK(fgetc(nameless) == 'a' && lseek(deleted, 0, SEEK_CUR) == 3 && pread(deleted, text, 9, 0) == 3);
}
CASE(file_with_another_name, RESTORED, RESTORED) {
  int file = make_file("draft", "abc");
  link("draft", "final"), unlink("draft");
  gate();
  CHECK(write(file, "d", 1) == 1 && file_has("final", "abcd"));
}
CASE(temporary_file, RESTORED, RESTORED) {
  struct stat before, after;
  struct statx extended;
  int file = make_file(temporary("t"), "abc");
  fstat(file, &before), symlink(temporary("t"), temporary("link")), mkfifo(temporary("fifo"), 0600);
  gate();
  write(file, "d", 1), stat(temporary("t"), &after), statx(AT_FDCWD, temporary("t"), 0, STATX_INO, &extended);
  CHECK(file_has(temporary("link"), "abcd") && before.st_ino == after.st_ino && before.st_ino == extended.stx_ino);
  CHECK(!stat(temporary("fifo"), &after) && S_ISFIFO(after.st_mode));
}
CASE(own_paths, RESTORED, RESTORED) {
  mkdir("sub", 0777), chdir("sub"), make_file("a", "abc");
  char *folder = getcwd(0, 0), *path = realpath("a", 0);
  symlink(path, "link");
  gate();
  CHECK(!strcmp(folder, getcwd(0, 0)) && !strcmp(path, realpath("link", 0)) && file_has(path, "abc"));
  CHECK(file_has("link", "abc") && !strcmp(path, realpath("/proc/self/fd/3", 0)) && !access("../../tmp", W_OK));
}
CASE(locks, RESTORED, RESTORED) {
  int whole = make_file("a", "x"), of_process = make_file("b", "x"), of_file = make_file("c", "x");
  struct flock lock = {F_WRLCK, SEEK_SET, 5, 10};
  CHECK(!flock(whole, LOCK_EX) && !fcntl(of_process, F_SETLK, &lock) && !fcntl(of_file, F_OFD_SETLK, &lock));
  gate();
  CHECK(flock(open("a", O_RDWR), LOCK_EX | LOCK_NB) && fcntl(open("c", O_RDWR), F_OFD_SETLK, &lock));
  CHECK(!fcntl(of_process, F_OFD_GETLK, &lock) && lock.l_type == F_WRLCK && lock.l_start == 5 && lock.l_len == 10);
}
CASE(outside_lock, OUTSIDE_LOCK, OUTSIDE_LOCK) { CHECK(!flock(open("/usr", O_RDONLY), LOCK_SH)); gate(); }
CASE(write_under_signals, RESTORED, RESTORED) {
  long file = make_file("w", "x"), size = 1;
  handle(SIGALRM, 0), setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, 0);
  UNTIL_THE_GATE_OPENS CHECK(write(file, "x", 1) == 1), size++;
  CHECK(lseek(file, 0, SEEK_END) == size);
}
CASE(absent_calls, RESTORED, RESTORED) {
  gate();
  CHECK(syscall(SYS_io_uring_setup, 4, text) < 0 && errno == ENOSYS && syscall(SYS_io_setup, 4, text) < 0 && errno == ENOSYS);
  CHECK(syscall(462 /* mseal */, 0, 0, 0) < 0 && errno == ENOSYS && setxattr(".", "user.a", "b", 1, 0) && errno == EOPNOTSUPP);
  CHECK(madvise(map(PAGE, READ_WRITE, MAP_PRIVATE), PAGE, 102 /* MADV_GUARD_INSTALL */) && errno == EINVAL);
}
CASE(proc_file, KERNEL_FILE, KERNEL_FILE) { open("/proc/self/stat", O_RDONLY), gate(); }
CASE(device, KERNEL_FILE, KERNEL_FILE) { open("/dev/full", O_RDONLY), gate(); }
CASE(listing, LISTING, LISTING) { make_file("a", "a"), readdir(opendir(".")), gate(); }
CASE(deleted_folder, DELETED_FOLDER, DELETED_FOLDER) { mkdir("a", 0777), chdir("a"), rmdir("../a"), gate(); }
CASE(one_end_of_a_named_pipe, DESCRIPTOR, DESCRIPTOR) { mkfifo("p", 0600), open("p", O_RDONLY | O_NONBLOCK), gate(); }
CASE(named_pipes, RESTORED, RESTORED) {
  mkfifo("p", 0600), mkfifo("gone", 0600), mkfifo(temporary("p"), 0600);
  int both = open(temporary("p"), O_RDWR), gone = open("gone", O_RDWR), out = open("p", O_RDONLY | O_NONBLOCK), into = open("p", O_WRONLY);
  write(both, "a", 1), write(gone, "ab", 2), write(into, "abc", 3), unlink("gone"), gate();
  CHECK(read(both, text, 9) == 1 && read(gone, text, 9) == 2 && !system("printf d > p") && !close(into));
  CHECK(read(out, text, 9) == 4 && !read(out, text, 9));
}
CASE(one_file_opened_many_times, RESTORED, RESTORED) {
  int first = make_file("a", "text") + 1;
  for (int count = 0; count < 300; count++) open("a", O_RDONLY);
  int copy = dup(first + 7), child = fork();
  if (!child) idle(0), _exit(read(first + 100, text, 2) != 2);
  gate();
  CHECK(!status_of(child) && read(copy, text, 1) == 1);
  for (int count = 0; count < 300; count++)
    CHECK(lseek(first + count, 0, SEEK_CUR) == (count == 7) + 2 * (count == 100) && !(fcntl(first + count, F_GETFL) & O_NONBLOCK));
}
CASE(file_that_is_named_late, RESTORED, RESTORED) {
  sprintf(sent, "/proc/self/fd/%d", open(".", O_TMPFILE | O_RDWR, 0644)), make_file(sent, "whole"), gate();
  CHECK(!linkat(AT_FDCWD, sent, AT_FDCWD, "result", AT_SYMLINK_FOLLOW) && file_has("result", "whole"));
}
CASE(file_that_was_named_late, RESTORED, RESTORED) {
  int file = open(".", O_TMPFILE | O_RDWR, 0644);
  sprintf(sent, "/proc/self/fd/%d", file), CHECK(!linkat(AT_FDCWD, sent, AT_FDCWD, "result", AT_SYMLINK_FOLLOW)), gate();
  CHECK(write(file, "whole", 5) == 5 && file_has("result", "whole"));
}
CASE(lease, DESCRIPTOR, DESCRIPTOR) { CHECK(!fcntl(make_file("a", "a"), F_SETLEASE, F_WRLCK)), gate(); }
CASE(sealed_memfd, DESCRIPTOR, DESCRIPTOR) { fcntl(memfd_create("x", MFD_ALLOW_SEALING), F_ADD_SEALS, F_SEAL_GROW), gate(); }

/* Other descriptors */

CASE(pipes, RESTORED, RESTORED) {
  int closed[2];
  pipe2(ends, O_NONBLOCK), fcntl(ends[0], F_SETPIPE_SZ, 1 << 18), write(ends[1], "abc", 3);
  pipe(closed), write(closed[1], "z", 1), close(closed[1]);
  gate();
  CHECK(read(ends[0], text, 9) == 3 && read(ends[0], text, 1) < 0 && fcntl(ends[1], F_GETPIPE_SZ) == 1 << 18);
  CHECK(read(closed[0], text, 9) == 1 && read(closed[0], text, 9) == 0);
}
CASE(socket_pairs, RESTORED, RESTORED) {
  int closed[2], packets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends), socketpair(AF_UNIX, SOCK_STREAM, 0, closed);
  socketpair(AF_UNIX, SOCK_SEQPACKET, 0, packets);
  write(ends[0], "ab", 2), write(ends[0], "c", 1), write(ends[1], "z", 1), shutdown(ends[0], SHUT_WR);
  write(closed[1], "y", 1), close(closed[1]);
  gate();
  CHECK(read(ends[1], text, 9) == 3 && !read(ends[1], text, 9) && read(ends[0], text, 9) == 1 && write(ends[1], "y", 1) == 1);
  CHECK(read(closed[0], text, 9) == 1 && !read(closed[0], text, 9));
  CHECK(write(packets[0], "a", 1) == 1 && write(packets[0], "b", 1) == 1 && read(packets[1], text, 9) == 1);
}
static struct sockaddr* listen_at(const char* path) {
  static struct sockaddr_un address = {AF_UNIX};
  strcpy(address.sun_path, path);
  ends[0] = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK(!bind(ends[0], (struct sockaddr*)&address, sizeof address) && !listen(ends[0], 5));
  return (struct sockaddr*)&address;
}
CASE(listener, RESTORED, RESTORED) {
  struct sockaddr* address = listen_at(temporary("socket"));
  gate();
  CHECK(!connect(socket(AF_UNIX, SOCK_STREAM, 0), address, sizeof(struct sockaddr_un)) && accept(ends[0], 0, 0) > 0);
}
CASE(epoll_and_eventfd, RESTORED, RESTORED) {
  int semaphore = eventfd(2, EFD_SEMAPHORE | EFD_NONBLOCK), counter = eventfd(5, EFD_NONBLOCK), set = epoll_create1(0);
  struct epoll_event event = {EPOLLIN, {.u64 = 77}}, found;
  eventfd_t count;
  epoll_ctl(set, EPOLL_CTL_ADD, semaphore, &event);
  gate();
  CHECK(epoll_wait(set, &found, 1, 0) == 1 && found.data.u64 == 77 && !eventfd_read(counter, &count) && count == 5);
  CHECK(!eventfd_read(semaphore, &count) && count == 1 && !eventfd_read(semaphore, &count) && eventfd_read(semaphore, &count));
}
CASE(timerfd_and_signalfd, RESTORED, RESTORED) {
  int ticking = timerfd_create(CLOCK_MONOTONIC, 0), expired = timerfd_create(CLOCK_MONOTONIC, 0);
  int signals = signalfd(-1, only(SIGUSR1), 0);
  timerfd_settime(ticking, 0, &(struct itimerspec){{0, 3000000}, {0, 3000000}}, 0);
  timerfd_settime(expired, 0, &(struct itimerspec){{0}, {0, 1}}, 0);
  sigprocmask(SIG_BLOCK, only(SIGUSR1), 0), raise(SIGUSR1);
  gate();
  CHECK(read(ticking, text, 8) == 8 && read(ticking, text, 8) == 8 && read(expired, text, 8) == 8 && text[0] == 1);
  CHECK(read(signals, text, 999) == sizeof(struct signalfd_siginfo) && text[0] == SIGUSR1);
}
CASE(tcp, NETWORK, NETWORK) { socket(AF_INET, SOCK_STREAM, 0), gate(); }
CASE(public_listener, FOREIGN_SOCKET, FOREIGN_SOCKET) { listen_at("socket"), gate(); }
CASE(inotify, DESCRIPTOR, DESCRIPTOR) { CHECK(inotify_init() > 0), gate(); }
CASE(pidfd, DESCRIPTOR, DESCRIPTOR) { syscall(SYS_pidfd_open, getpid(), 0), gate(); }
CASE(empty_datagram, IN_FLIGHT, IN_FLIGHT) { socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), send(ends[0], "", 0, 0), gate(); }
CASE(passed_descriptor, IN_FLIGHT, IN_FLIGHT) {
  struct {
    struct cmsghdr header;
    int descriptor;
  } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 0};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  CHECK(sendmsg(ends[0], &(struct msghdr){0, 0, &(struct iovec){"x", 1}, 1, &control, sizeof control}, 0) == 1);
  gate();
}
CASE(spent_epoll, STALE_EPOLL, STALE_EPOLL) {
  int set = epoll_create1(0);
  epoll_ctl(set, EPOLL_CTL_ADD, eventfd(1, 0), &(struct epoll_event){EPOLLIN | EPOLLONESHOT});
  CHECK(epoll_wait(set, &(struct epoll_event){0}, 1, 0) == 1), gate();
}
CASE(stale_epoll, STALE_EPOLL, STALE_EPOLL) {
  int watched = eventfd(0, 0), set = epoll_create1(0);
  epoll_ctl(set, EPOLL_CTL_ADD, watched, &(struct epoll_event){EPOLLIN});
  dup(watched), dup2(eventfd(0, 0), watched);
  gate();
}

/* Signals and timers */

CASE(signals, RESTORED, RESTORED) {
  sigaltstack(&(stack_t){other_stack, 0, sizeof other_stack}, 0);
  handle(SIGRTMIN, SA_ONSTACK), handle(SIGUSR1, SA_ONSTACK), handle(SIGTRAP, 0), signal(SIGTERM, SIG_IGN);
  sigprocmask(SIG_BLOCK, only(0), 0);
  sigqueue(getpid(), SIGRTMIN, (union sigval){1}), sigqueue(getpid(), SIGRTMIN, (union sigval){2}), raise(SIGUSR1);
  raise(SIGTRAP);
  gate();
  CHECK(!signals_caught);
  sigprocmask(SIG_UNBLOCK, only(SIGRTMIN), 0);
  CHECK(signals_caught == 2 && signal_value == 2 && on_other_stack);
  sigprocmask(SIG_UNBLOCK, only(0), 0), raise(SIGTERM);
  CHECK(signals_caught == 4);
}
CASE(interval_timer, RESTORED, RESTORED) {
  handle(SIGALRM, SA_RESTART), setitimer(ITIMER_REAL, &(struct itimerval){{0, 3000}, {0, 3000}}, 0);
  gate();
  for (signals_caught = 0; signals_caught < 5;) pause();
}
CASE(posix_timer, RESTORED, RESTORED) {
  timer_t deleted, timer;
  struct sigevent event = {.sigev_value = {42}, .sigev_signo = SIGUSR1, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  handle(SIGUSR1, 0), timer_create(CLOCK_MONOTONIC, 0, &deleted), timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_delete(deleted), timer_settime(timer, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, 0);
  gate();
  for (signals_caught = signal_value = 0; signals_caught < 3;) pause();
  CHECK(signal_value == 42 && !timer_delete(timer) && !timer_create(CLOCK_MONOTONIC, &event, &timer));
}
CASE(unread_ticks, RESTORED, RESTORED) {
  int stopped = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), running = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  struct itimerspec every = {{0, 10000000}, {0, 10000000}};
  timer_t timer;
  siginfo_t info;
  long ticks;
  sigprocmask(SIG_BLOCK, only(SIGALRM), 0), timer_create(CLOCK_MONOTONIC, 0, &timer);
  timer_settime(timer, 0, &every, 0), timerfd_settime(running, 0, &every, 0);
  every.it_value.tv_nsec = 0;
  timerfd_settime(stopped, 0, &every, 0);
  sleep(3), gate(), usleep(20000);
  CHECK(read(stopped, &ticks, 8) < 0 && read(running, &ticks, 8) == 8 && ticks >= 300);
  CHECK(sigwaitinfo(only(SIGALRM), &info) == SIGALRM && timer_getoverrun(timer) >= 299);
}
CASE(timers_for_a_time_of_day, RESTORED, RESTORED) {
  int file = timerfd_create(CLOCK_REALTIME, 0);
  struct itimerspec due = {.it_value = {time(0) + 1000}}, left[2];
  timer_t timer;
  timer_create(CLOCK_REALTIME, 0, &timer), timer_settime(timer, TIMER_ABSTIME, &due, 0);
  timerfd_settime(file, TFD_TIMER_ABSTIME, &due, 0);
  gate();
  double before = now(CLOCK_REALTIME);
  timer_gettime(timer, left), timerfd_gettime(file, left + 1);
  for (int each = 0; each < 2; each++) {
    double early = due.it_value.tv_sec - left[each].it_value.tv_sec - left[each].it_value.tv_nsec * 1e-9;
    CHECK(early > before - 1 && early < now(CLOCK_REALTIME) + 1);
  }
}
CASE(clock_by_the_id_zero, RESTORED, RESTORED) {
  clockid_t own;
  for (clock_getcpuclockid(0, &own); now(own) < .2;) continue;
  gate(), CHECK(now(own) >= .2);
}
CASE(time_of_an_unawaited_child, RESTORED, RESTORED) {
  struct tms used;
  if (!fork()) {
    while (clock() < CLOCKS_PER_SEC / 5) continue;
    _exit(0);
  }
  waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOWAIT), gate(), wait(0), times(&used);
  CHECK(used.tms_cutime + used.tms_cstime >= 15 && used.tms_cutime + used.tms_cstime < 35);
}
CASE(memfd_that_is_sealed_late, RESTORED, RESTORED) {
  int open = memfd_create("x", MFD_ALLOW_SEALING), shut = memfd_create("x", 0);
  gate(), CHECK(!fcntl(open, F_ADD_SEALS, F_SEAL_WRITE) && fcntl(shut, F_ADD_SEALS, F_SEAL_WRITE));
}
CASE(name_of_a_closed_listener, RESTORED, RESTORED) { listen_at(temporary("s")), close(ends[0]), gate(), CHECK(!unlink(temporary("s"))); }
CASE(own_paths_that_the_kernel_reads, RESTORED, RESTORED) {
  char here[sizeof "/ebbtide-rank/job"];
  struct sockaddr_un address = {AF_UNIX};
  gate();
  CHECK(getcwd(here, sizeof here) && !getcwd(here, sizeof here - 1) && errno == ERANGE);
  CHECK(!system("cp /bin/echo $TMPDIR; echo \"#! $TMPDIR/echo a  b \" > one; echo \"#!$PWD/one\" > two; chmod +x one two;"
                "test \"$(./two c d)\" = \"a  b $PWD/one ./two c d\""));
  int own = socket(AF_UNIX, SOCK_DGRAM, 0);
  strcpy(address.sun_path, temporary("s"));
  CHECK(!bind(own, &address, sizeof address) && sendto(own, "a", 1, 0, &address, sizeof address) == 1);
  CHECK(sendmsg(own, &(struct msghdr){&address, sizeof address, &(struct iovec){"bc", 2}, 1}, 0) == 2);
  CHECK(read(own, text, 9) == 1 && read(own, text, 9) == 2);
}
CASE(cpu_timer, TIMER, TIMER) { timer_create(CLOCK_PROCESS_CPUTIME_ID, 0, &(timer_t){0}), gate(); }
CASE(monotonic_clock, RESTORED, RESTORED) {
  double before = now(CLOCK_MONOTONIC), after;
  UNTIL_THE_GATE_OPENS for (int turn = 0; turn < 9999; turn++, before = after) CHECK((after = now(CLOCK_MONOTONIC)) >= before);
}
CASE(cpu_clocks, RESTORED, RESTORED) {
  struct rusage used;
  while (now(CLOCK_THREAD_CPUTIME_ID) < .1) continue;
  gate();
  getrusage(RUSAGE_SELF, &used);
  CHECK(now(CLOCK_PROCESS_CPUTIME_ID) > .1 && now(CLOCK_THREAD_CPUTIME_ID) > .1);
  CHECK(used.ru_utime.tv_sec + used.ru_utime.tv_usec * 1e-6 > .1);
}
CASE(cpu_times_of_children, RESTORED, RESTORED) {
  struct rusage used;
  struct tms ticks;
  clockid_t clock;
  int child;
  pipe(ends);
  for (int lasts = 0; lasts < 2; lasts++) {
    if (!(child = fork())) {
      while (now(CLOCK_PROCESS_CPUTIME_ID) < .1) continue;
      write(ends[1], "x", 1), lasts && idle(0), _exit(0);
    }
    read(ends[0], text, 1), lasts || status_of(child);
  }
  clock_t before = times(&ticks);
  UNTIL_THE_GATE_OPENS {
    struct timespec time;
    CHECK(!clock_getcpuclockid(child, &clock) && !clock_gettime(clock, &time));
    CHECK(time.tv_sec || time.tv_nsec >= 1e8 || !gate_is_shut()), usleep(5000);
  }
  status_of(child), getrusage(RUSAGE_CHILDREN, &used);
  CHECK(used.ru_utime.tv_sec + used.ru_stime.tv_sec + (used.ru_utime.tv_usec + used.ru_stime.tv_usec) * 1e-6 > .2);
  CHECK(times(&ticks) >= before && ticks.tms_cutime + ticks.tms_cstime >= 18);
}
CASE(spinning_on_a_cpu_clock, RESTORED, RESTORED) { /* the vdso makes a system call for it, at which a restored rank stops */
  clock_t before = clock(), after;
  handle(SIGTRAP, 0), sigprocmask(SIG_BLOCK, only(SIGTRAP), 0), start(idle);
  for (ready(); pthread_tryjoin_np(thread, 0); before = after) CHECK((after = clock()) >= before);
  raise(SIGTRAP), CHECK(!signals_caught), sigprocmask(SIG_UNBLOCK, only(SIGTRAP), 0), CHECK(signals_caught == 1);
}
static struct timespec* soon(void) {
  static struct timespec time;
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time); /* not through the vdso */
  time.tv_nsec += 20000000, time.tv_sec += time.tv_nsec / 1000000000, time.tv_nsec %= 1000000000;
  return &time;
}
CASE(deadlines, RESTORED, RESTORED) {
  double before = now(CLOCK_MONOTONIC), booted = now(CLOCK_BOOTTIME), after;
  sem_t never = {0};
  timer_t timer;
  gate();
  CHECK((after = now(CLOCK_MONOTONIC)) > before && after < before + 300);
  CHECK(now(CLOCK_BOOTTIME) > booted && now(CLOCK_BOOTTIME) < booted + 300);
  CHECK(!clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, soon(), 0));
  CHECK(sem_clockwait(&never, CLOCK_MONOTONIC, soon()) && errno == ETIMEDOUT);
  int ticker = timerfd_create(CLOCK_MONOTONIC, 0);
  CHECK(!timerfd_settime(ticker, TFD_TIMER_ABSTIME, &(struct itimerspec){{0}, *soon()}, 0) && read(ticker, text, 8) == 8);
  sigprocmask(SIG_BLOCK, only(SIGALRM), 0), timer_create(CLOCK_MONOTONIC, 0, &timer);
  CHECK(!timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0}, *soon()}, 0) && sigwaitinfo(only(SIGALRM), 0) > 0);
  CHECK(now(CLOCK_MONOTONIC) > after + .0799);
  sprintf(text, "%f", now(CLOCK_MONOTONIC)), setenv("BEFORE_EXEC", text, 1);
  CHECK(!execl("/proc/self/exe", "states", "after_exec", NULL));
}
void case_after_exec(void) {
  double since = now(CLOCK_MONOTONIC) - atof(getenv("BEFORE_EXEC"));
  CHECK(since > 0 && since < 300);
}

/* Calls that a stop cuts short */

static int wait_one_way(int way) {
  struct timespec time = {0, 150000000};
  switch (way) {
    case 0: return nanosleep(&time, 0);
    case 1: return nanosleep(&time, &time);
    case 2: return poll(0, 0, 150);
    case 3: return select(0, 0, 0, 0, &(struct timeval){0, 150000});
    case 4: return epoll_wait(ends[0], &(struct epoll_event){0}, 1, 150);
    case 5: return sigtimedwait(only(SIGUSR1), 0, &time) >= 0 || errno != EAGAIN;
    default: return !syscall(SYS_futex, &(int){0}, FUTEX_WAIT_PRIVATE, 0, &time) || errno != ETIMEDOUT;
  }
}
static void* keep_waiting(void* way) {
  do {
    double before = now(CLOCK_MONOTONIC);
    CHECK(!wait_one_way((long)way) && now(CLOCK_MONOTONIC) - before > .1499);
  } while (gate_is_shut());
  return 0;
}
CASE(waits, RESTORED, RESTORED) {
  pthread_t threads[7];
  ends[0] = epoll_create1(0);
  for (long way = 0; way < 7; way++) pthread_create(threads + way, 0, keep_waiting, (void*)way);
  UNTIL_THE_GATE_OPENS for (int way = 0; way < 7; way++) pthread_kill(threads[way], SIGWINCH), usleep(3000);
  for (int way = 0; way < 7; way++) pthread_join(threads[way], 0);
}
static void* keep_receiving(void* is_socket) {
  for (long got, total, turn = 0;; turn++) {
    struct iovec parts[] = {{received, 1000}, {received + 1000, sizeof received - 1000}};
    if (!is_socket)
      for (total = 0; total < sizeof received && (got = read(ends[0], received + total, sizeof received - total));) total += got, usleep(200);
    else if (turn % 2)
      total = recv(ends[0], received, sizeof received, MSG_WAITALL);
    else
      total = recvmsg(ends[0], &(struct msghdr){0, 0, parts, 2}, MSG_WAITALL);
    if (!total) return 0;
    CHECK(total == sizeof received && !memcmp(sent, received, total));
  }
}
static void keep_sending(long is_socket) {
  struct iovec parts[] = {{sent, 100000}, {sent, 0}, {sent + 100000, sizeof sent - 100000}};
  CHECK(getrandom(sent, sizeof sent, 0) == sizeof sent);
  pthread_create(&thread, 0, keep_receiving, (void*)is_socket);
  UNTIL_THE_GATE_OPENS {
    CHECK(write(ends[1], sent, sizeof sent) == sizeof sent && writev(ends[1], parts, 3) == sizeof sent);
    if (is_socket) CHECK(send(ends[1], sent, sizeof sent, 0) == sizeof sent);
    if (is_socket) CHECK(sendmsg(ends[1], &(struct msghdr){0, 0, parts, 3}, 0) == sizeof sent);
  }
  close(ends[1]), join();
}
CASE(long_writes, RESTORED, RESTORED) { pipe(ends), keep_sending(0); }
CASE(long_sends, RESTORED, RESTORED) { socketpair(AF_UNIX, SOCK_STREAM, 0, ends), keep_sending(1); }
CASE(long_random_reads, RESTORED, RESTORED) {
  int device = open("/dev/urandom", O_RDONLY);
  UNTIL_THE_GATE_OPENS CHECK(getrandom(sent, sizeof sent, 0) == sizeof sent && read(device, sent, sizeof sent) == sizeof sent);
}
static void* write_too_much(void* unused) { return (void*)write(ends[1], sent, sizeof sent); }
static long fill_a_pipe(void) {
  pipe(ends), start(write_too_much), poll(&(struct pollfd){ends[0], POLLIN}, 1, -1);
  gate();
  return fcntl(ends[0], F_GETPIPE_SZ);
}
CASE(long_write_meets_a_handler, RESTORED, RESTORED) {
  long capacity = fill_a_pipe();
  handle(SIGUSR1, SA_RESTART), pthread_kill(thread, SIGUSR1);
  CHECK((long)join() == capacity);
}
CASE(long_write_loses_its_reader, RESTORED, RESTORED) {
  long capacity = fill_a_pipe();
  signal(SIGPIPE, SIG_IGN), close(ends[0]);
  CHECK((long)join() == capacity);
}

/* Threads */

CASE(registers, RESTORED, RESTORED) {
  __m256d sum = _mm256_set1_pd(0);
  double expected = 0;
  fesetround(FE_UPWARD);
  UNTIL_THE_GATE_OPENS {
    __asm__ volatile("mov $3000000, %%ecx; 1: vaddpd %1, %0, %0; dec %%ecx; jnz 1b" : "+x"(sum) : "x"(_mm256_set1_pd(1)) : "ecx");
    expected += 3e6;
  }
  CHECK(sum[3] == expected && fegetround() == FE_UPWARD && _MM_GET_ROUNDING_MODE() == _MM_ROUND_UP);
}
static void* deaf(void* unused) {
  static __thread long own;
  own = 7;
  pthread_sigmask(SIG_BLOCK, only(0), 0), pthread_mutex_lock(&mutex);
  while (!signal_value) pthread_cond_wait(&condition, &mutex);
  return (void*)own;
}
CASE(threads, RESTORED, RESTORED) {
  start(deaf), pthread_setname_np(thread, "deaf");
  gate();
  CHECK(!pthread_getname_np(thread, text, 16) && !strcmp(text, "deaf"));
  pthread_mutex_lock(&mutex), signal_value = 1, pthread_cond_signal(&condition), pthread_mutex_unlock(&mutex);
  CHECK((long)join() == 7);
}
static void* own_id(void* unused) { return (void*)(long)gettid(); }
CASE(thread_churn, RESTORED, RESTORED) { UNTIL_THE_GATE_OPENS start(own_id), CHECK((long)join() != gettid()); }
CASE(ids, RESTORED, RESTORED) {
  int pid = getpid();
  cpu_set_t cores;
  clockid_t clock;
  handle(SIGUSR1, 0), start(until_a_signal);
  gate();
  CHECK(getpid() == pid && gettid() == pid && !pthread_getaffinity_np(thread, sizeof cores, &cores));
  sprintf(sent, "/proc/%d/comm", pid), pthread_getcpuclockid(thread, &clock);
  CHECK(file_has(sent, "states") && now(clock) >= 0 && !pthread_kill(thread, SIGUSR1));
  join();
}
CASE(later_births, RESTORED, RESTORED) {
  int pid = getpid(), child;
  for (int count = 0; count < 6; count++) start(until_a_signal);
  gate();
  for (int count = 0; count < 40; count++) {
    start(own_id);
    long id = (long)join();
    if (!(child = fork())) _exit(getppid() != pid);
    CHECK(!status_of(child) && id != pid && child != pid);
  }
  CHECK(wait(0) < 0);
}
CASE(owned_locks, RESTORED, RESTORED) {
  pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  pthread_rwlock_t writing = PTHREAD_RWLOCK_INITIALIZER;
  make_mutex(PTHREAD_MUTEX_ERRORCHECK, 0, 0);
  pthread_mutex_lock(&mutex), pthread_mutex_lock(&recursive), pthread_rwlock_wrlock(&writing);
  gate();
  CHECK(!pthread_mutex_trylock(&recursive) && !pthread_mutex_unlock(&mutex));
  CHECK(!pthread_rwlock_unlock(&writing) && !pthread_rwlock_trywrlock(&writing));
}
static void* hold_for_good(void* unused) { return pthread_mutex_lock(&mutex), gate(), NULL; }
CASE(robust_mutex, RESTORED, PLAIN_MUTEX) {
  make_mutex(0, PTHREAD_MUTEX_ROBUST, 0), start(hold_for_good), join();
  CHECK(pthread_mutex_trylock(&mutex) == EOWNERDEAD);
}
static void* take_in_turn(void* unused) {
  CHECK(pthread_mutex_timedlock(&mutex, &(struct timespec){1}) == ETIMEDOUT);
  ready();
  CHECK(!pthread_mutex_lock(&mutex) && !pthread_mutex_unlock(&mutex));
  return 0;
}
CASE(inheriting_mutex, RESTORED, PLAIN_MUTEX) {
  make_mutex(0, 0, PTHREAD_PRIO_INHERIT), pthread_mutex_lock(&mutex), start(take_in_turn), idle(0);
  CHECK(!pthread_mutex_unlock(&mutex));
  join();
}
CASE(own_core, RESTORED, RESTORED) { /* glibc reads it from the area of restartable sequences */
  cpu_set_t all, one;
  gate();
  sched_getaffinity(0, sizeof all, &all);
  for (int core = 0; core < CPU_SETSIZE; core++) {
    CPU_ZERO(&one);
    CPU_SET(core, &one);
    if (CPU_ISSET(core, &all)) CHECK(!sched_setaffinity(0, sizeof one, &one) && sched_getcpu() == core);
  }
}
CASE(membarrier, RESTORED, RESTORED) { CHECK(!syscall(SYS_membarrier, 16, 0, 0)), gate(), CHECK(!syscall(SYS_membarrier, 8, 0, 0)); }
CASE(cancel, RESTORED, RESTORED) { start(until_a_signal), gate(), pthread_cancel(thread), CHECK(join() == PTHREAD_CANCELED); }
static void* outlive(void* main_thread) { return pthread_join((pthread_t)main_thread, 0), gate(), puts("right"), exit(0), NULL; }
CASE(main_thread_ended, MAIN_THREAD_ENDED, MAIN_THREAD_ENDED) {
  pthread_create(&thread, 0, outlive, (void*)pthread_self());
  pthread_exit(0);
}
CASE(scheduling, SCHEDULING, SCHEDULING) { sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &(struct sched_param){0}), gate(); }

/* Processes */

CASE(attributes, RESTORED, RESTORED) {
  struct rlimit limit = {123, 456};
  int level = nice(3);
  umask(027), setrlimit(RLIMIT_NOFILE, &limit), personality(ADDR_NO_RANDOMIZE);
  prctl(PR_SET_NAME, "mine"), prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0), prctl(PR_SET_TIMERSLACK, 777);
  gate();
  CHECK(umask(0) == 027 && !getrlimit(RLIMIT_NOFILE, &limit) && limit.rlim_cur == 123 && limit.rlim_max == 456);
  CHECK(nice(0) == level && file_has("/proc/self/comm", "mine") && file_has("/proc/self/cmdline", "states"));
  CHECK(personality(-1) == ADDR_NO_RANDOMIZE && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) && prctl(PR_GET_TIMERSLACK) == 777);
  CHECK(strstr(realpath("/proc/self/exe", 0), "states") && (!getuid() || file_has("/proc/self/status", "CapEff:\t0000000000000000")));
}
CASE(raised_limit, RESTORED, RESTORED) {
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max < 70000 ? limit.rlim_max : 70000;
  CHECK(!setrlimit(RLIMIT_NOFILE, &limit) && dup2(1, limit.rlim_cur - 1) > 0);
  gate();
  CHECK(!write(limit.rlim_cur - 1, "", 0) && dup2(1, limit.rlim_cur - 2) > 0);
}
CASE(dlopen, RESTORED, RESTORED) { gate(), CHECK(dlopen("libresolv.so.2", RTLD_NOW) && backtrace((void**)text, 9) > 1); }
CASE(children, RESTORED, RESTORED) {
  sem_t* semaphore = (sem_t*)map(PAGE, READ_WRITE, MAP_SHARED);
  int file = make_file("shared", "a"), parent = getpid(), child;
  sem_init(semaphore, 1, 0), pipe(ends);
  if (!(child = fork())) {
    setsid();
    if (!(child = fork())) exit(read(ends[0], text, 1) != 1);
    CHECK(!sem_wait(semaphore) && getppid() == parent && getsid(0) == getpid() && !status_of(child));
    exit(write(file, "b", 1) != 1);
  }
  gate();
  sem_post(semaphore), write(ends[1], "x", 1);
  CHECK(!status_of(child) && lseek(file, 0, SEEK_CUR) == 2 && wait(0) < 0);
}
CASE(shell_commands, RESTORED, RESTORED) {
  int child = idle_child();
  UNTIL_THE_GATE_OPENS CHECK(system("exit 3") == 3 << 8);
  status_of(child);
}
CASE(killed_children, RESTORED, RESTORED) {
  UNTIL_THE_GATE_OPENS {
    int children[20];
    for (int each = 0; each < 20; each++) children[each] = idle_child();
    for (int each = 0; each < 20; each++) kill(children[each], SIGKILL);
    for (int each = 0; each < 20; each++) status_of(children[each]);
  }
}
CASE(ended_children, RESTORED, RESTORED) {
  int exited, killed;
  if (!(exited = fork())) _exit(7);
  if (!(killed = fork())) raise(SIGPIPE);
  waitid(P_PID, exited, 0, WEXITED | WNOWAIT), waitid(P_PID, killed, 0, WEXITED | WNOWAIT), handle(SIGCHLD, 0);
  signals_caught = 0;
  gate();
  CHECK(!signals_caught && status_of(exited) == 7 << 8 && status_of(killed) == SIGPIPE && wait(0) < 0);
}
CASE(ended_leader, RESTORED, RESTORED) {
  int child = fork();
  if (!child) _exit(setsid() < 0);
  waitid(P_PID, child, 0, WEXITED | WNOWAIT), gate();
  CHECK(getsid(child) == child && !kill(-child, SIGTERM) && !status_of(child));
}
CASE(ids_of_children_that_are_gone, RESTORED, RESTORED) {
  int earlier, later;
  if (!(earlier = fork())) _exit(0);
  status_of(earlier), gate();
  if (!(later = fork())) _exit(0);
  CHECK(!status_of(later) && later != earlier);
}
CASE(attributes_of_a_deleted_file, RESTORED, RESTORED) {
  struct stat status;
  int file = make_file("gone", "text");
  unlink("gone"), fchmod(file, 0551), futimens(file, (struct timespec[]){{1, 0}, {2, 0}}), gate();
  CHECK(!fstat(file, &status) && status.st_mode == (S_IFREG | 0551) && status.st_mtime == 2 && write(file, "x", 1) == 1);
}
CASE(maps_of_deleted_files, RESTORED, RESTORED) {
  int kept = make_file("kept", "text"), made = make_file("short", "text"), reader = open("short", O_RDONLY);
  char *own = mmap(0, PAGE, READ_WRITE, MAP_PRIVATE, kept, 0), *shared = mmap(0, 2 * PAGE, PROT_READ, MAP_SHARED, reader, 0);
  *own = 'n', close(made), close(reader), unlink("kept"), unlink("short"), gate();
  CHECK(*own == 'n' && !madvise(own, PAGE, MADV_DONTNEED) && *own == 't');
  CHECK(*shared == 't' && mprotect(shared, PAGE, READ_WRITE) && write(kept, shared + PAGE, 1) < 0);
}
CASE(open_file_with_a_second_name, RESTORED, RESTORED) {
  int file = make_file("first", "early");
  CHECK(!link("first", "second") && !rename("second", "third"));
  unlink("first"), gate();
  CHECK(write(file, "late", 4) == 4 && file_has("third", "earlylate"));
}
CASE(open_file_whose_names_keep_changing, RESTORED, RESTORED) {
  int file = make_file("first", "early");
  CHECK(!link("first", "second") && !unlink("first"));
  UNTIL_THE_GATE_OPENS rename("second", "first"), usleep(9000), rename("first", "second"), usleep(9000);
  CHECK(write(file, "late", 4) == 4 && file_has("second", "earlylate"));
}
CASE(hard_link_to_a_symbolic_link, RESTORED, RESTORED) {
  struct stat status;
  CHECK(!chdir(getenv("TMPDIR")) && !symlink("nowhere", "a") && !link("a", "b")), gate();
  CHECK(!lstat("b", &status) && S_ISLNK(status.st_mode) && status.st_nlink == 2);
}
CASE(lock_of_a_mapping, MAPPING, MAPPING) {
  int file = make_file("a", "text");
  CHECK(!flock(file, LOCK_EX)), mmap(0, PAGE, PROT_READ, MAP_PRIVATE, file, 0), close(file), gate();
  CHECK(flock(open("a", O_RDONLY), LOCK_EX | LOCK_NB));
}
CASE(range_lock_of_a_mapping_from_an_ended_child, MAPPING, MAPPING) {
  int file = make_file("a", "text"), child = fork();
  if (!child) _exit(fcntl(file, F_OFD_SETLK, &(struct flock){F_WRLCK}));
  CHECK(!status_of(child)), mmap(0, PAGE, PROT_READ, MAP_PRIVATE, file, 0), close(file), gate();
  CHECK(fcntl(open("a", O_RDWR), F_OFD_SETLK, &(struct flock){F_WRLCK}));
}
CASE(remapped_file, RESTORED, RESTORED) {
  int writer = make_file("a", "text"), reader = open("a", O_RDONLY);
  char *maps[] = {mmap(0, PAGE, READ_WRITE, MAP_SHARED, writer, 0), mmap(0, PAGE, PROT_READ, MAP_SHARED, reader, 0)};
  close(reader);
  UNTIL_THE_GATE_OPENS for (int each = 0; each < 2; each++)
    maps[each] = mremap(maps[each], PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map(PAGE, 0, MAP_PRIVATE)), usleep(999);
  CHECK(mprotect(maps[1], PAGE, READ_WRITE) && !flock(writer, LOCK_EX) && !close(writer));
  CHECK(flock(reader = open("a", O_RDONLY), LOCK_EX | LOCK_NB) && !munmap(maps[0], PAGE) && !flock(reader, LOCK_EX | LOCK_NB));
}
CASE(lock_of_a_mapped_and_open_file, RESTORED, RESTORED) {
  int file = make_file("a", "text");
  CHECK(!flock(file, LOCK_EX)), mmap(0, PAGE, PROT_READ, MAP_PRIVATE, file, 0), dup(file), gate();
  CHECK(flock(open("a", O_RDONLY), LOCK_EX | LOCK_NB));
}
CASE(reset_socket, RESTORED, RESTORED) {
  int size = 50000;
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends), setsockopt(ends[0], SOL_SOCKET, SO_RCVBUF, &size, sizeof size);
  write(ends[0], "unread", 6), close(ends[1]), gate();
  CHECK(read(ends[0], text, 1) < 0 && errno == ECONNRESET);
  CHECK(!getsockopt(ends[0], SOL_SOCKET, SO_RCVBUF, &size, &(socklen_t){sizeof size}) && size == 100000);
}
CASE(stopped_child, STOPPED, STOPPED) {
  int child = idle_child();
  kill(child, SIGSTOP), waitpid(child, 0, WUNTRACED);
  gate();
  CHECK(!kill(child, SIGCONT) && !status_of(child));
}
CASE(joined_group, PROCESS_GROUP, PROCESS_GROUP) {
  int leader = idle_child(), member = idle_child();
  setpgid(leader, leader), setpgid(member, leader), gate(), status_of(leader), status_of(member);
}
CASE(shared_descriptor_table, CLONE_FLAGS, CLONE_FLAGS) {
  int child = syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0);
  if (!child) idle(0), _exit(0);
  gate(), status_of(child);
}
CASE(system_v_memory, CALL, CALL) { shmctl(shmget(IPC_PRIVATE, PAGE, 0600), IPC_RMID, 0), gate(); }
CASE(unchanged_credentials, RESTORED, RESTORED) { CHECK(!setresuid(-1, getuid(), -1) && !setgid(getgid())), gate(); }
CASE(other_prctl, CALL, CALL) { CHECK(!prctl(PR_SET_TSC, PR_TSC_ENABLE)), gate(); }
CASE(other_prctl_in_an_ended_child, RESTORED, RESTORED) {
  int child = fork();
  if (!child) _exit(prctl(PR_SET_TSC, PR_TSC_ENABLE));
  CHECK(!status_of(child)), gate();
}
static void* run_again(void* unused) { return execl("/proc/self/exe", "states", "exec_by_a_thread", NULL), NULL; }
CASE(exec_by_a_thread, RESTORED, RESTORED) {
  if (!getenv("AGAIN")) setenv("AGAIN", "1", 1), ready();
  if (gate_is_shut()) start(run_again), join(), CHECK(!"exec has failed");
}
CASE(failed_unlisted_call, RESTORED, RESTORED) { CHECK(shmctl(-1, IPC_RMID, 0)), gate(); }

int main(int argc, char** argv) {
  char name[99];
  snprintf(name, sizeof name, "case_%s", argv[1]);
  ((void (*)(void))dlsym(RTLD_DEFAULT, name))();
  puts("right");
}
