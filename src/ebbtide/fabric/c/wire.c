/* Frames a block's messages, and makes its commonest calls: those with plain arrays, and reductions of one float.
 * ../../rank/native.py documents the functions, and its callers vouch for the arguments that are not checked here.
 *
 * A message is a head, a label and a body. A long body follows as a message of its own, straight from its memory. */
#include "direct.h"
#include "python_abi.h"
#include <endian.h>
#include <pthread.h>
#include <stddef.h>
#include <string.h>

enum { LONGEST_LABEL = 8 << 10, SHORT_BODY = 4 << 10, ANY_RANK = -1 };
enum { MAX_TAG = (1 << 26) - 1, ROUND = 2 * (MAX_TAG + 1) + 1, ANSWER, PARTS, RADIX = 8, MOST_CHILDREN = 4 * RADIX };

EXPORT struct shared {
    pthread_t thread;
    int64_t iteration, unreceived, sent_to, sent_tag;
    PyObject *ndarray, *integer, *real, *float64, *dtype_name, *labels;
} ebbtide_shared;
static struct shared* const shared = &ebbtide_shared;

struct route {
    uint32_t wire, rank, count, blocks[];
};

struct address {
    int block;
    uint64_t tag;
};

struct bytes {
    char* start;
    int64_t size;
};

static struct message {
    int64_t iteration, body_size;
    int32_t label_size;
    char text[LONGEST_LABEL + SHORT_BODY];
} message;

#define FUNCTION(name) static PyObject* name(PyObject* self, PyObject* const* arguments, ssize_t count)
#define NONE Py_BuildValue("")

static const struct route* route_of(PyObject* self) { return (struct route*)PyBytes_AsString(self); }
static struct bytes bytes_of(PyObject* bytes) { return (struct bytes){PyBytes_AsString(bytes), PyBytes_Size(bytes)}; }

static struct address address_in(const struct route* route, int rank, int tag) {
    return (struct address){rank == ANY_RANK ? rank : (int)route->blocks[rank], (uint64_t)route->wire << 32 | tag};
}

static struct address address_of(PyObject* self, PyObject* const* arguments) {
    return address_in(route_of(self), PyLong_AsLong(arguments[0]), PyLong_AsLong(arguments[1]));
}

static bool is_a(PyObject* object, PyObject* type) {
    PyObject* its_type = PyObject_Type(object);
    Py_DecRef(its_type);
    return its_type == type;
}

/* Any message */

static bool is_short(void) { return message.body_size <= SHORT_BODY; }
static char* short_body(void) { return message.text + message.label_size; }
static int64_t message_size(void) { return short_body() - (char*)&message + (is_short() ? message.body_size : 0); }

static void compose(struct bytes label, struct bytes body) {
    message.iteration = shared->iteration;
    message.body_size = body.size;
    message.label_size = label.size < LONGEST_LABEL ? label.size : LONGEST_LABEL;
    memcpy(message.text, label.start, message.label_size);
    if (is_short() && body.size) memcpy(short_body(), body.start, body.size);
}

static bool send_message(struct address to, struct bytes label, struct bytes body, bool copies) {
    shared->unreceived++;
    if ((uint32_t)to.tag < ROUND) {
        shared->sent_to = to.block;
        shared->sent_tag = (uint32_t)to.tag;
    }
    compose(label, body);
    bool is_left_over = ebbtide_send(to.block, to.tag, (char*)&message, message_size(), true);
    return is_short() ? is_left_over : ebbtide_send(to.block, to.tag, body.start, body.size, copies);
}

static void receive(struct address from, void* room, int64_t size) {
    if (!ebbtide_expect(from.block, from.tag, room, size, true)) {
        void* thread = PyEval_SaveThread();
        ebbtide_await();
        PyEval_RestoreThread(thread);
    }
}

static void receive_message(struct address from) {
    shared->unreceived--;
    receive(from, &message, sizeof message);
}

static void put_message_back(struct address from) {
    shared->unreceived++;
    ebbtide_put_back(from.block, from.tag, (char*)&message, message_size());
}

static bool has_body(int64_t size) { return message.iteration == shared->iteration && message.body_size == size; }

static bool has_label(struct bytes label) {
    return message.label_size == label.size && !memcmp(message.text, label.start, label.size);
}

static PyObject* post_buffer(struct address to, PyObject* label, Py_buffer* body, bool copies) {
    bool is_left_over = send_message(to, bytes_of(label), (struct bytes){body->buf, body->len}, copies);
    PyBuffer_Release(body);
    return PyBool_FromLong(is_left_over);
}

FUNCTION(post) {
    Py_buffer body;
    if (PyObject_GetBuffer(arguments[3], &body, PyBUF_SIMPLE)) return NULL;
    return post_buffer(address_of(self, arguments), arguments[2], &body, PyLong_AsLong(arguments[4]));
}

FUNCTION(take) {
    receive_message(address_of(self, arguments));
    int64_t size = message.body_size;
    PyObject* body = is_short() ? PyBytes_FromStringAndSize(short_body(), size) : Py_BuildValue("l", size);
    return Py_BuildValue("lNN", message.iteration, PyBytes_FromStringAndSize(message.text, message.label_size), body);
}

FUNCTION(take_body) {
    Py_buffer room;
    if (PyObject_GetBuffer(arguments[2], &room, PyBUF_WRITABLE)) return NULL;
    receive(address_of(self, arguments), room.buf, room.len);
    PyBuffer_Release(&room);
    return NONE;
}

/* Every part has its room before any is read, so that none is copied as an early message. */
FUNCTION(swap_parts) {
    const struct route* route = route_of(self);
    Py_buffer sent, filled;
    if (PyObject_GetBuffer(arguments[0], &sent, PyBUF_SIMPLE)) return NULL;
    if (PyObject_GetBuffer(arguments[1], &filled, PyBUF_WRITABLE)) return PyBuffer_Release(&sent), NULL;
    int64_t size = sent.len / route->count;
    for (unsigned step = 1; step < route->count; step++) {
        int source = (route->rank + route->count - step) % route->count, target = (route->rank + step) % route->count;
        struct address from = address_in(route, source, PARTS), to = address_in(route, target, PARTS);
        ebbtide_expect(from.block, from.tag, filled.buf + source * size, size, false);
        ebbtide_send(to.block, to.tag, sent.buf + target * size, size, false);
    }
    void* thread = PyEval_SaveThread();
    memcpy(filled.buf + route->rank * size, sent.buf + route->rank * size, size);
    ebbtide_await();
    for (unsigned rank = 0; rank < route->count; rank++) ebbtide_flush(route->blocks[rank]);
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&sent);
    PyBuffer_Release(&filled);
    return NONE;
}

/* Plain arrays */

static bool is_below(PyObject* number, unsigned long limit) {
    return is_a(number, shared->integer) && (unsigned long)PyLong_AsLongAndOverflow(number, &(int){0}) < limit;
}

/* Returns the array's label and gets its buffer; or returns NULL if the call is not plain. */
static PyObject* open_plain(PyObject* self, PyObject* const* arguments, Py_buffer* buffer, int flags) {
    PyObject *peer = arguments[0], *tag = arguments[1], *array = arguments[2];
    if (shared->thread != pthread_self() || !is_a(array, shared->ndarray) || !is_below(tag, MAX_TAG + 1)) return NULL;
    if (!is_below(peer, route_of(self)->count) || PyLong_AsLong(peer) == route_of(self)->rank) return NULL;
    PyObject *dtype = PyObject_GetAttr(array, shared->dtype_name), *label = PyDict_GetItem(shared->labels, dtype);
    Py_DecRef(dtype);
    if (label && !PyObject_GetBuffer(array, buffer, flags)) return label;
    PyErr_Clear();
    return NULL;
}

FUNCTION(post_plain) {
    Py_buffer body;
    PyObject* label = open_plain(self, arguments, &body, PyBUF_SIMPLE);
    return label ? post_buffer(address_of(self, arguments), label, &body, true) : NONE;
}

FUNCTION(plain_cells) {
    Py_buffer room;
    if (!open_plain(self, arguments, &room, PyBUF_WRITABLE)) return NONE;
    int64_t cells[] = {(intptr_t)room.buf, (intptr_t)room.buf + room.len, room.len};
    PyBuffer_Release(&room);
    return cells[2] ? PyBytes_FromStringAndSize((char*)cells, sizeof cells) : NONE;
}

FUNCTION(take_plain) {
    Py_buffer room;
    PyObject* label = open_plain(self, arguments, &room, PyBUF_WRITABLE);
    if (!label) return PyBool_FromLong(false);
    struct address from = address_of(self, arguments);
    receive_message(from);
    bool fits = has_body(room.len) && has_label(bytes_of(label));
    if (!fits) put_message_back(from);
    else if (!is_short()) receive(from, room.buf, room.len);
    else if (room.len) memcpy(room.buf, short_body(), room.len);
    PyBuffer_Release(&room);
    return PyBool_FromLong(fits);
}

/* Reductions of one float. These follow `Collectives._round` and ../../job/reductions.py, message for message. */

struct operand { /* an `Operand` in msgpack */
    uint8_t is_pair, is_float64, is_double;
    uint64_t big_endian;
} __attribute__((packed));
enum { MSGPACK_PAIR = 0x92, MSGPACK_DOUBLE = 0xcb };
enum reduction { SUM, MIN, MAX };
union number {
    double value;
    uint64_t bits;
};

static struct operand operand_of(double value, bool is_float64) {
    return (struct operand){MSGPACK_PAIR, is_float64, MSGPACK_DOUBLE, htobe64((union number){value}.bits)};
}

static double value_of(struct operand operand) { return (union number){.bits = be64toh(operand.big_endian)}.value; }
static struct bytes body_of(struct operand* operand) { return (struct bytes){(char*)operand, sizeof *operand}; }

static bool read_operand(struct operand* operand) {
    memcpy(operand, short_body(), sizeof *operand);
    return has_body(sizeof *operand) && operand->is_pair == MSGPACK_PAIR && operand->is_double == MSGPACK_DOUBLE;
}

static struct operand combine(enum reduction reduction, struct operand left, struct operand right) {
    double a = value_of(left), b = value_of(right);
    bool is_left_chosen = a != a || (reduction == MIN ? a <= b : a >= b);
    return operand_of(reduction == SUM ? a + b : is_left_chosen ? a : b, left.is_float64 || right.is_float64);
}

FUNCTION(offer_float) {
    const struct route* route = route_of(self);
    bool is_float64 = is_a(arguments[0], shared->float64);
    bool is_float = is_float64 || is_a(arguments[0], shared->real);
    if (!is_float || shared->thread != pthread_self()) return PyBool_FromLong(false);
    struct bytes name = bytes_of(arguments[1]);
    struct operand level[RADIX] = {operand_of(PyFloat_AsDouble(arguments[0]), is_float64)}, taken[MOST_CHILDREN];
    struct address children[MOST_CHILDREN];
    unsigned rank = route->rank, span = 1, child = 0;
    for (; span < route->count && rank % (span * RADIX) == 0; span *= RADIX) {
        int width = 1;
        for (; width < RADIX && rank + width * span < route->count; level[width++] = taken[child++]) {
            receive_message(children[child] = address_in(route, rank + width * span, ROUND));
            if (has_label(name) && read_operand(&taken[child])) continue;
            put_message_back(children[child]);
            while (child--) {
                compose(name, body_of(&taken[child]));
                put_message_back(children[child]);
            }
            return PyBool_FromLong(false);
        }
        for (int gap = 1; gap < width; gap *= 2)
            for (int left = 0; left + gap < width; left += 2 * gap)
                level[left] = combine(PyLong_AsLong(arguments[2]), level[left], level[left + gap]);
    }
    if (rank) {
        send_message(address_in(route, rank - rank % (span * RADIX), ROUND), name, body_of(level), true);
    } else {
        compose(bytes_of(arguments[3]), body_of(level));
        put_message_back(address_in(route, rank, ANSWER));
    }
    return PyBool_FromLong(true);
}

FUNCTION(answer_float) {
    const struct route* route = route_of(self);
    struct operand answer;
    receive_message(address_in(route, ANY_RANK, ANSWER));
    if (!read_operand(&answer)) {
        put_message_back(address_in(route, route->rank, ANSWER));
        return NONE;
    }
    if (message.label_size) {
        PyObject *relay, *due_to = PyBytes_FromStringAndSize(message.text, message.label_size);
        PyObject* relays = PyObject_CallFunction(arguments[0], "ON", arguments[1], due_to);
        if (!relays) return NULL;
        for (ssize_t at = 0; PyDict_Next(relays, &at, &relay, &due_to);)
            send_message(address_in(route, PyLong_AsLong(relay), ANSWER), bytes_of(due_to), body_of(&answer), true);
        Py_DecRef(relays);
    }
    if (answer.is_float64) return PyObject_CallFunction(shared->float64, "d", value_of(answer));
    return PyFloat_FromDouble(value_of(answer));
}

#define ENTRY(name) {#name, name, METH_FASTCALL}
EXPORT PyObject* ebbtide_bind(const char* name, PyObject* route) {
    static PyMethodDef functions[] = {ENTRY(post), ENTRY(take), ENTRY(take_body), ENTRY(swap_parts), ENTRY(post_plain),
                                      ENTRY(plain_cells), ENTRY(take_plain), ENTRY(offer_float), ENTRY(answer_float)};
    PyMethodDef* function = functions;
    while (strcmp(function->name, name)) function++;
    return PyCFunction_NewEx(function, route, NULL);
}
