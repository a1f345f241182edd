/* Makes a link when a rank first has bytes for a rank on another machine. Three greetings pass:
 *
 *   HELLO    caller to callee, with a fresh nonce and a number that rises with each call, so that a replay is refused
 *   ANSWER   with the callee's nonce
 *   CONFIRM  after which the caller sends records at once
 *
 * Each carries a keyed hash of all that has been said, under the placement's key. The link's two keys are such hashes
 * too. So strangers and ranks of another placement get nowhere, and no key is ever used for two links.
 *
 * No byte of a stream is sent before CONFIRM, so a handshake can be given up at no loss, and the caller tries again.
 * There is one exception: a callee that has answered must stay, even in a drain, since records may be on their way.
 */
#include "fabric.h"
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <unistd.h>

enum { NONCE_BYTES = 16, MOST_STRANGERS = 64, EVENTS = 64, LONGEST_PAUSE = 50 * MILLISECOND };
enum { KEEPALIVE_S = 5, KEEPALIVES = 5 };
enum purpose { HELLO, ANSWER, CONFIRM, CALLERS_KEY, CALLEES_KEY };
enum stage { CONNECTING, AWAITS_ANSWER, AWAITS_HELLO, AWAITS_CONFIRM };

struct greeting {
    uint32_t caller, call_number;
    unsigned char nonce[NONCE_BYTES], proof[KEY_BYTES];
};

struct transcript {
    uint32_t purpose, generation, caller, callee, call_number;
    unsigned char nonces[2][NONCE_BYTES]; /* those of HELLO and ANSWER */
};

struct handshake {
    struct handshake* next;
    enum stage stage;
    int socket, peer; /* the socket is -1 once the handshake is over, and the peer -1 until it has proved itself */
    int64_t began_ns;
    struct transcript transcript;
    struct greeting heard;
    size_t heard_bytes;
    unsigned char confirmation[KEY_BYTES]; /* these are made ahead, as a drain wipes the placement's key */
    void *sealer, *opener;
};

static struct peer {
    struct handshake* handshake;
    int64_t retry_at_ns, paused_ns; /* the second is the sum of the pauses between failed calls */
    uint32_t last_call_number;
    bool is_reported;
} peers[MAX_RANKS];

int handshake_poller = -1;
static int listener = -1;
static unsigned char placement_key[KEY_BYTES];
static struct handshake* handshakes; /* the newest first */
static uint32_t calls_made;
static int64_t opened_ns; /* when the rank entered this placement */

static bool is_caller(struct handshake* shake) { return shake->stage <= AWAITS_ANSWER; }

static void hash_for(struct handshake* shake, enum purpose purpose, unsigned char hash[KEY_BYTES]) {
    shake->transcript.purpose = purpose;
    keyed_hash(placement_key, &shake->transcript, sizeof shake->transcript, hash);
}

static struct handshake* begin(int socket, enum stage stage) {
    static const int options[][3] = {
        {IPPROTO_TCP, TCP_NODELAY, 1},
        {SOL_SOCKET, SO_KEEPALIVE, 1},
        {IPPROTO_TCP, TCP_KEEPIDLE, KEEPALIVE_S},
        {IPPROTO_TCP, TCP_KEEPINTVL, KEEPALIVE_S},
        {IPPROTO_TCP, TCP_KEEPCNT, KEEPALIVES},
    };
    for (size_t i = 0; i < sizeof options / sizeof *options; i++)
        setsockopt(socket, options[i][0], options[i][1], &options[i][2], sizeof(int));
    struct handshake* shake = allocate(sizeof *shake);
    *shake = (struct handshake){handshakes, stage, socket, .peer = -1, .began_ns = now_ns()};
    shake->transcript.generation = settings.generation;
    watch_socket(handshake_poller, EPOLL_CTL_ADD, socket, stage == CONNECTING ? EPOLLOUT : EPOLLIN, shake);
    return handshakes = shake;
}

/* The handshake's memory stays until the next sweep, since events that have been fetched may still name it. */
static void retire(struct handshake* shake) {
    if (shake->peer >= 0) peers[shake->peer].handshake = NULL;
    shake->socket = -1;
}

static void give_up(struct handshake* shake) {
    if (shake->socket < 0) return;
    close_socket(handshake_poller, shake->socket);
    cipher_free(shake->sealer);
    cipher_free(shake->opener);
    retire(shake);
}

/* Frees the handshakes that are over. Of the callers that have not yet proved themselves, it keeps the newest. */
static void sweep(void) {
    int strangers = 0;
    for (struct handshake **at = &handshakes, *shake; (shake = *at);) {
        if (shake->socket >= 0 && shake->stage == AWAITS_HELLO && ++strangers > MOST_STRANGERS + settings.ranks)
            give_up(shake);
        if (shake->socket >= 0) {
            at = &shake->next;
        } else {
            *at = shake->next;
            free(shake);
        }
    }
}

static void report_if_overdue(int rank, int64_t tried_ns, int error) {
    if (tried_ns < (int64_t)segment->patience_ms * MILLISECOND || peers[rank].is_reported) return;
    peers[rank].is_reported = true;
    report(BROKEN, rank, UNREACHABLE, error);
}

static void pause_calls(int rank, int error) {
    struct peer* peer = &peers[rank];
    int64_t pause_ns = clamp(peer->paused_ns / 4, MILLISECOND / 2, LONGEST_PAUSE);
    peer->retry_at_ns = now_ns() + pause_ns;
    peer->paused_ns += pause_ns;
    report_if_overdue(rank, peer->paused_ns, error);
}

static void forgive(struct peer* peer) {
    if (!peer->paused_ns && !peer->is_reported) return; /* leave untouched pages untouched */
    peer->retry_at_ns = peer->paused_ns = 0;
    peer->is_reported = false;
}

static void fail(struct handshake* shake, int error) {
    if (is_caller(shake)) pause_calls(shake->peer, error);
    give_up(shake);
}

static int start_connecting(int socket, const struct place* place) {
    struct sockaddr_in four = {AF_INET, htons(place->port)};
    struct sockaddr_in6 six = {AF_INET6, htons(place->port)};
    memcpy(&four.sin_addr, place->address, sizeof four.sin_addr);
    memcpy(&six.sin6_addr, place->address, sizeof six.sin6_addr);
    return place->family == AF_INET ? connect(socket, (struct sockaddr*)&four, sizeof four)
                                    : connect(socket, (struct sockaddr*)&six, sizeof six);
}

/* Is called again and again, for as long as there are bytes for the rank and no link. It never blocks. */
void dial(int rank) {
    struct peer* peer = &peers[rank];
    if (peer->handshake) {
        if (peer->handshake->stage == CONNECTING)
            report_if_overdue(rank, now_ns() - peer->handshake->began_ns, ETIMEDOUT);
        return;
    }
    if (now_ns() < peer->retry_at_ns) return;
    int made = socket(segment->places[rank].family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (made < 0) return pause_calls(rank, errno);
    if (start_connecting(made, &segment->places[rank]) && errno != EINPROGRESS) {
        pause_calls(rank, errno);
        close(made);
        return;
    }
    struct handshake* shake = peer->handshake = begin(made, CONNECTING);
    shake->transcript.caller = settings.rank;
    shake->transcript.callee = shake->peer = rank;
    shake->transcript.call_number = ++calls_made;
}

/* A new socket has room for a greeting, so a short send is a failure. */
static bool greet(struct handshake* shake, enum purpose purpose) {
    struct greeting greeting = {shake->transcript.caller, shake->transcript.call_number};
    if (purpose != CONFIRM) {
        if (getrandom(greeting.nonce, NONCE_BYTES, 0) != NONCE_BYTES) die(errno, "cannot get random bytes");
        memcpy(shake->transcript.nonces[purpose], greeting.nonce, NONCE_BYTES);
    }
    hash_for(shake, purpose, greeting.proof);
    if (send(shake->socket, &greeting, sizeof greeting, MSG_NOSIGNAL) == sizeof greeting) return true;
    fail(shake, errno);
    return false;
}

static bool is_proved(struct handshake* shake, enum purpose purpose) {
    unsigned char proof[KEY_BYTES];
    memcpy(shake->transcript.nonces[purpose], shake->heard.nonce, NONCE_BYTES);
    hash_for(shake, purpose, proof);
    return is_same_hash(proof, shake->heard.proof);
}

static void make_ciphers(struct handshake* shake) {
    unsigned char key[KEY_BYTES];
    hash_for(shake, is_caller(shake) ? CALLERS_KEY : CALLEES_KEY, key);
    shake->sealer = cipher_new(key, true);
    hash_for(shake, is_caller(shake) ? CALLEES_KEY : CALLERS_KEY, key);
    shake->opener = cipher_new(key, false);
    explicit_bzero(key, sizeof key);
}

static void finish(struct handshake* shake) {
    bool is_outdated = listener < 0 || shake->began_ns < opened_ns;
    epoll_ctl(handshake_poller, EPOLL_CTL_DEL, shake->socket, NULL);
    link_adopt(shake->peer, shake->socket, shake->sealer, shake->opener, is_outdated);
    forgive(&peers[shake->peer]);
    retire(shake);
}

static void take_hello(struct handshake* shake) {
    uint32_t caller = shake->transcript.caller = shake->heard.caller;
    shake->transcript.callee = settings.rank;
    shake->transcript.call_number = shake->heard.call_number;
    if (caller >= (uint32_t)settings.ranks || !is_proved(shake, HELLO)) return give_up(shake);
    struct peer* peer = &peers[caller];
    if (shake->heard.call_number <= peer->last_call_number) return give_up(shake);
    peer->last_call_number = shake->heard.call_number;
    /* When two ranks call each other at once, the call of the lower one wins. */
    if (peer->handshake && is_caller(peer->handshake) && (int)caller < settings.rank) give_up(peer->handshake);
    if (peer->handshake || has_link(caller)) return give_up(shake);
    if (!greet(shake, ANSWER)) return;
    peer->handshake = shake;
    shake->peer = caller;
    shake->stage = AWAITS_CONFIRM;
    shake->heard_bytes = 0;
    hash_for(shake, CONFIRM, shake->confirmation);
    make_ciphers(shake);
}

static void advance(struct handshake* shake) {
    if (shake->stage == CONNECTING) {
        if (!greet(shake, HELLO)) return; /* the send also fetches the error of a failed connection */
        shake->stage = AWAITS_ANSWER;
        return watch_socket(handshake_poller, EPOLL_CTL_MOD, shake->socket, EPOLLIN, shake);
    }
    size_t missing = sizeof shake->heard - shake->heard_bytes;
    ssize_t got = recv(shake->socket, (char*)&shake->heard + shake->heard_bytes, missing, 0);
    if (got < 0 && errno == EAGAIN) return;
    if (got <= 0) return fail(shake, got ? errno : ECONNRESET);
    shake->heard_bytes += got;
    if (shake->heard_bytes < sizeof shake->heard) return;
    if (shake->stage == AWAITS_HELLO) {
        take_hello(shake);
    } else if (shake->stage == AWAITS_ANSWER && is_proved(shake, ANSWER)) {
        make_ciphers(shake);
        if (greet(shake, CONFIRM)) finish(shake);
    } else if (shake->stage == AWAITS_CONFIRM && is_same_hash(shake->confirmation, shake->heard.proof)) {
        finish(shake);
    } else {
        fail(shake, EKEYREJECTED);
    }
}

static void take_call(void) {
    int accepted = accept4(listener, NULL, NULL, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (accepted >= 0) advance(begin(accepted, AWAITS_HELLO));
    else if (errno == EMFILE || errno == ENFILE) die(errno, "cannot accept a link from another rank");
}

void handshakes_poll(void) {
    struct epoll_event events[EVENTS];
    int count = epoll_wait(handshake_poller, events, EVENTS, 0);
    for (int i = 0; i < count; i++) {
        struct handshake* shake = events[i].data.ptr;
        if (!shake) take_call();
        else if (shake->socket >= 0) advance(shake);
    }
    sweep();
    scrub_thread();
}

bool has_handshakes(void) { return handshakes; }

void handshakes_open(int new_listener, const unsigned char key[KEY_BYTES]) {
    cipher_require();
    if (handshake_poller < 0) handshake_poller = epoll_create1(EPOLL_CLOEXEC);
    listener = new_listener;
    opened_ns = now_ns();
    watch_socket(handshake_poller, EPOLL_CTL_ADD, listener, EPOLLIN, NULL);
    const volatile unsigned char* bytes = key; /* memcpy would leave the key in a vector register */
    for (int i = 0; i < KEY_BYTES; i++) placement_key[i] = bytes[i];
    for (int rank = 0; rank < settings.ranks; rank++) forgive(&peers[rank]);
}

/* Later calls wait in the listener's queue, which the worker keeps. */
void handshakes_end(void) {
    if (listener >= 0) close_socket(handshake_poller, listener);
    listener = -1;
    explicit_bzero(placement_key, KEY_BYTES);
    for (struct handshake* shake = handshakes; shake; shake = shake->next)
        if (shake->stage != AWAITS_CONFIRM) give_up(shake);
    sweep();
}

/* The poller is closed first, since a forked child shares it with the rank and must not change it. */
void handshakes_close(void) {
    if (handshake_poller < 0) return;
    close(handshake_poller);
    handshake_poller = -1;
    for (struct handshake* shake = handshakes; shake; shake = shake->next) give_up(shake);
    handshakes_end();
}
