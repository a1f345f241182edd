/* Streams between machines. Two ranks have at most one link, a TCP connection that carries encrypted records both ways.
 *
 * Either rank may end a link. Each then sends two empty records: the first says "I have sent all", and the second, in
 * answer to the other's first, "I have read all". A rank that has read both knows that nothing is in flight, and only
 * then may its stream go on over another path. A link that closes in any other way is broken. It is reported and stays
 * in the table, so the rank can neither use another path nor detach.
 */
#include "fabric.h"
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

struct record_head {
    uint32_t size, inverted_size; /* a damaged size would else have the reader wait for bytes that never come */
};
enum { LARGEST_TEXT = 128 << 10, PIECE = 32 << 10, FRAMING = sizeof(struct record_head) + TAG_BYTES };
enum { ENDS = 2, EVENTS = 64 };

/* A link holds a buffer only while a record is partly sent or read, so an idle link costs little. */
struct buffer {
    struct buffer* next_spare;
    int start, end;
    char bytes[LARGEST_TEXT + FRAMING];
};

struct link {
    int peer, socket; /* the socket is -1 once the link is broken */
    void *sealer, *opener;
    uint64_t records_sent, records_read;
    struct buffer *unsent, *unread;
    bool is_ending, awaits_room;
    int ends_sent, ends_read;
};

int link_poller = -1;
static struct link* links[MAX_RANKS];
static int link_count, ending_count, awaiting_room_count;
static struct buffer* spares;

bool has_link(int peer) { return links[peer]; }
bool has_links(void) { return link_count; }
bool has_ending_links(void) { return ending_count; }
bool has_unsent_records(void) { return awaiting_room_count; }

void watch_socket(int poller, int operation, int socket, uint32_t events, void* owner) {
    struct epoll_event event = {events, {.ptr = owner}};
    if (epoll_ctl(poller, operation, socket, &event)) die(errno, "cannot watch a socket");
}

/* A child that is being spawned may hold a copy of the socket, which would keep it in the poller. */
void close_socket(int poller, int socket) {
    epoll_ctl(poller, EPOLL_CTL_DEL, socket, NULL);
    close(socket);
}

static struct buffer* borrow_buffer(void) {
    struct buffer* buffer = spares;
    if (buffer) spares = buffer->next_spare;
    else buffer = allocate(sizeof *buffer);
    buffer->start = buffer->end = 0;
    return buffer;
}

static void return_buffer(struct buffer** buffer) {
    if (!*buffer) return;
    (*buffer)->next_spare = spares;
    spares = *buffer;
    *buffer = NULL;
}

static void break_link(struct link* link, enum link_fault fault, int error) {
    close_socket(link_poller, link->socket);
    link->socket = -1;
    report(BROKEN, link->peer, fault, error);
}

static void remove_link(struct link* link) {
    if (link->socket >= 0) close_socket(link_poller, link->socket);
    cipher_free(link->sealer);
    cipher_free(link->opener);
    return_buffer(&link->unsent);
    return_buffer(&link->unread);
    link_count--;
    ending_count -= link->is_ending;
    awaiting_room_count -= link->awaits_room;
    links[link->peer] = NULL;
    free(link);
}

static bool can_send(struct link* link) { return link->socket >= 0 && !link->unsent; }

static void send_unsent(struct link* link) {
    struct buffer* buffer = link->unsent;
    ssize_t sent = send(link->socket, buffer->bytes + buffer->start, buffer->end - buffer->start, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent < 0 && errno != EAGAIN) return break_link(link, CUT, errno);
    if (sent > 0) buffer->start += sent;
    bool awaits_room = buffer->start < buffer->end;
    if (!awaits_room) return_buffer(&link->unsent);
    if (awaits_room == link->awaits_room) return;
    link->awaits_room = awaits_room;
    awaiting_room_count += awaits_room ? 1 : -1;
    watch_socket(link_poller, EPOLL_CTL_MOD, link->socket, awaits_room ? EPOLLIN | EPOLLOUT : EPOLLIN, link);
    if (awaits_room) call_keeper();
}

static void send_record(struct link* link, const struct iovec parts[2]) {
    uint32_t size = parts[0].iov_len + parts[1].iov_len;
    struct record_head head = {size, ~size};
    link->unsent = borrow_buffer();
    link->unsent->end = size + FRAMING;
    memcpy(link->unsent->bytes, &head, sizeof head);
    cipher_seal(link->sealer, link->records_sent++, parts, link->unsent->bytes + sizeof head);
    send_unsent(link);
}

/* A message that would fit in one record goes in several, so that its receiver opens one while we seal the next.
 * That costs more system calls, which is wrong where other jobs could use the time. */
int64_t link_put(int peer, const struct iovec parts[2]) {
    struct link* link = links[peer];
    if (link->is_ending || !can_send(link)) return 0;
    int64_t body = smaller(parts[1].iov_len, LARGEST_TEXT - parts[0].iov_len);
    bool is_in_pieces = body == (int64_t)parts[1].iov_len && body > PIECE * 3 / 2 && settings.company != WITH_JOBS;
    struct iovec taken[2] = {parts[0], {parts[1].iov_base, is_in_pieces ? PIECE : body}};
    send_record(link, taken);
    return taken[0].iov_len + taken[1].iov_len;
}

/* Takes the link's ending as far as it can go now, which may remove the link. */
static void end_link(struct link* link) {
    if (!link->is_ending) {
        link->is_ending = true;
        ending_count++;
        call_keeper();
    }
    while (can_send(link) && link->ends_sent < (link->ends_read ? ENDS : 1)) {
        link->ends_sent++;
        send_record(link, (struct iovec[2]){{0}});
    }
    if (can_send(link) && link->ends_read == ENDS) remove_link(link);
    if (!link_count) wake_keeper(); /* a drain may be complete */
}

static void read_records(struct link* link) {
    struct buffer* buffer = link->unread = link->unread ? link->unread : borrow_buffer();
    ssize_t got = recv(link->socket, buffer->bytes + buffer->end, sizeof buffer->bytes - buffer->end, MSG_DONTWAIT);
    if (got == 0 || (got < 0 && errno != EAGAIN)) return break_link(link, CUT, got ? errno : 0);
    if (got > 0) buffer->end += got;
    while (buffer->end - buffer->start >= FRAMING) {
        struct record_head head;
        char* text = buffer->bytes + buffer->start + sizeof head;
        memcpy(&head, text - sizeof head, sizeof head);
        if (head.size > LARGEST_TEXT || head.size != ~head.inverted_size) return break_link(link, FORGED, 0);
        if (buffer->end - buffer->start < (int)head.size + FRAMING) break;
        if (!cipher_open(link->opener, link->records_read++, text, head.size)) return break_link(link, FORGED, 0);
        if (head.size) stream_arrived(link->peer, text, head.size);
        else link->ends_read++;
        buffer->start += head.size + FRAMING;
    }
    buffer->end -= buffer->start;
    if (buffer->start) memmove(buffer->bytes, buffer->bytes + buffer->start, buffer->end);
    buffer->start = 0;
    if (!buffer->end) return_buffer(&link->unread);
}

bool links_poll(void) {
    struct epoll_event events[EVENTS];
    int count = epoll_wait(link_poller, events, EVENTS, 0);
    bool has_moved = false;
    for (int i = 0; i < count; i++) {
        struct link* link = events[i].data.ptr;
        if (!link) {
            bell_silence();
            continue;
        }
        has_moved = true;
        if (events[i].events & ~EPOLLOUT) read_records(link);
        if (events[i].events & EPOLLOUT && link->socket >= 0 && link->unsent) send_unsent(link);
        if (link->is_ending || link->ends_read) end_link(link);
    }
    return has_moved;
}

void link_adopt(int peer, int socket, void* sealer, void* opener, bool must_end) {
    struct link* link = links[peer] = allocate(sizeof *link);
    *link = (struct link){.peer = peer, .socket = socket, .sealer = sealer, .opener = opener};
    link_count++;
    watch_socket(link_poller, EPOLL_CTL_ADD, socket, EPOLLIN, link);
    if (must_end) end_link(link);
}

void links_open(void) {
    if (link_poller >= 0) return;
    link_poller = epoll_create1(EPOLL_CLOEXEC);
    if (link_poller < 0) die(errno, "cannot open a socket");
    watch_socket(link_poller, EPOLL_CTL_ADD, bell_open(), EPOLLIN, NULL);
}

void links_end(void) {
    for (int peer = 0; peer < settings.ranks; peer++)
        if (links[peer]) end_link(links[peer]);
}

/* The poller is closed first, since a forked child shares it with the rank and must not change it. */
void links_close(void) {
    if (link_poller < 0) return;
    close(link_poller);
    link_poller = -1;
    bell_close();
    for (int peer = 0; peer < settings.ranks; peer++)
        if (links[peer]) remove_link(links[peer]);
    while (spares) free(borrow_buffer());
}
