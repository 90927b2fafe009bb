// Preloaded into a node, to see which of its bytes a power cut would spare, and to fail its syncs.
//
// After each sync, $SYNCS/INODE holds the length that the file had before it. While $SYNCS/fail
// exists, every sync fails. While $SYNCS/hang exists, the syncs of files under the directory that it
// links to hang. While $SYNCS/slow exists, every sync takes 1 ms for each byte of it.
//
// A step of a snapshot is a sync of a log's directory or of a draft in it, or the removal of an attachment.
// Each takes a byte off $SYNCS/cut, and the process dies just before the step that finds that file empty.
// $SYNCS/cut-removal does the same, but counts only removals.

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// As slow as a modest disk, so that a cut is sure to find a sync in progress.
#define SYNC_MICROSECONDS 5000

static int hangs(int fd) {
    char link[4096], dir[4096] = {0}, file[4096] = {0};
    snprintf(link, sizeof link, "%s/hang", getenv("SYNCS"));
    if (readlink(link, dir, sizeof dir - 1) < 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, file, sizeof file - 1) > 0 && strncmp(file, dir, strlen(dir)) == 0;
}

static void count_down(const char *name) {
    char path[4096];
    struct stat left;
    snprintf(path, sizeof path, "%s/%s", getenv("SYNCS"), name);
    if (stat(path, &left) != 0) return;
    if (left.st_size == 0 && syscall(SYS_unlinkat, AT_FDCWD, path, 0) == 0) kill(getpid(), SIGKILL);
    if (left.st_size > 0 && truncate(path, left.st_size - 1) != 0) return;
}

static int is_step(int fd) {
    char link[64], file[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, file, sizeof file - 1) < 0) return 0;
    const char *log = strstr(file, "/log-");
    return log && !strstr(log, "/wal");
}

int unlink(const char *path) {
    if (strstr(path, "/attachment-")) {
        count_down("cut");
        count_down("cut-removal");
    }
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}

static int sync_and_note(long call, int fd) {
    char path[4096];
    struct stat before, slow;
    snprintf(path, sizeof path, "%s/fail", getenv("SYNCS"));
    if (access(path, F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    if (is_step(fd)) count_down("cut");
    if (fstat(fd, &before) != 0) return -1;
    while (hangs(fd)) usleep(SYNC_MICROSECONDS);
    snprintf(path, sizeof path, "%s/slow", getenv("SYNCS"));
    usleep(stat(path, &slow) == 0 ? slow.st_size * 1000 : SYNC_MICROSECONDS);
    if (syscall(call, fd) != 0) return -1;

    uint64_t length = before.st_size;
    snprintf(path, sizeof path, "%s/%ju", getenv("SYNCS"), (uintmax_t)before.st_ino);
    int note = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    if (write(note, &length, sizeof length) != sizeof length) abort();
    return close(note);
}

int fsync(int fd) { return sync_and_note(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_and_note(SYS_fdatasync, fd); }
