/* Preloaded, this fails every read of a file that has the sticky bit with EIO, and notes the reader and inode in LOG. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int descriptor, void *buffer, size_t size) {
    struct stat file;
    if (fstat(descriptor, &file) || !S_ISREG(file.st_mode) || !(file.st_mode & S_ISVTX))
        return syscall(SYS_read, descriptor, buffer, size);
    int log = open(LOG, O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(log, "%d:%lu\n", getpid(), (unsigned long)file.st_ino);
    close(log);
    errno = EIO;
    return -1;
}
