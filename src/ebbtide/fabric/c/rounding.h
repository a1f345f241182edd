/* How a thread's floating-point arithmetic rounds and traps, so that one rank can compute exactly as another would. */
#pragma once
#include <stdint.h>

struct rounding { uint16_t sse, x87; }; /* the two control words; `long double` uses the second */

#ifdef __x86_64__
enum { SSE_FLAGS = 0x3f, SSE_NO_TRAPS = 0x1f80, X87_NO_TRAPS = 0x3f };

static inline struct rounding own_rounding(void) {
    struct rounding own_words = {__builtin_ia32_stmxcsr() & ~SSE_FLAGS};
    __asm__ volatile("fnstcw %0" : "=m"(own_words.x87));
    return own_words;
}

/* Runs the statement with another rank's rounding. That rank gets the traps and flags, since it does the same work. */
#define AS_ROUNDED_BY(theirs, statement)                                                                          \
    do {                                                                                                          \
        uint32_t own_sse = __builtin_ia32_stmxcsr(), own_x87[7];                                                  \
        uint16_t their_x87 = (theirs).x87 | X87_NO_TRAPS;                                                         \
        bool x87_differs = their_x87 != own_rounding().x87;                                                       \
        if (x87_differs) __asm__ volatile("fnstenv %0; fldcw %1" : "=m"(own_x87) : "m"(their_x87));               \
        uint32_t their_sse = (theirs).sse | SSE_NO_TRAPS | (own_sse & SSE_FLAGS);                                 \
        if (their_sse != own_sse) __builtin_ia32_ldmxcsr(their_sse);                                              \
        statement;                                                                                                \
        if (__builtin_ia32_stmxcsr() != own_sse) __builtin_ia32_ldmxcsr(own_sse);                                 \
        if (x87_differs) __asm__ volatile("fldenv %0" : : "m"(own_x87));                                          \
    } while (0)
#else /* other hosts run no ranks */
static inline struct rounding own_rounding(void) { return (struct rounding){0}; }
#define AS_ROUNDED_BY(theirs, statement) statement
#endif
