thread_pointer:
    mrs x0, tpidr_el0                   // 40 d0 3b d5
    ret                                 // c0 03 5f d6

gate:
    adr x16, gate - 64                  // 10 fe ff 10
    ldr x9, [x16, 16]                   // 09 0a 40 f9
    ldr x9, [x9]                        // 29 01 40 f9
    mrs x10, tpidr_el0                  // 4a d0 3b d5
    cmp x9, x10                         // 3f 01 0a eb
    ldp x9, x10, [x16]                  // 09 2a 40 a9
    csel x16, x10, x9, eq               // 50 01 89 9a
    br x16                              // 00 02 1f d6

sieve:
    adr x11, sieve - 64                 // 0b fe ff 10
    ldp x16, x17, [x11]                 // 70 45 40 a9
    ldp x9, x10, [x11, 16]              // 69 29 41 a9
    sub x9, x0, x9                      // 09 00 09 cb
    lsr x9, x9, 4                       // 29 fd 44 d3
    cmp x9, x10                         // 3f 01 0a eb
    b.hs 1f                             // a2 00 00 54
    ldr x10, [x11, 32]                  // 6a 11 40 f9
    ldrb w9, [x10, x9]                  // 49 69 69 38
    cbz w9, 1f                          // 49 00 00 34
    br x17                              // 20 02 1f d6
1:  br x16                              // 00 02 1f d6

shift:
    adr x11, shift - 64                 // 0b fe ff 10
    ldp x16, x9, [x11]                  // 70 25 40 a9
    ldp x10, x12, [x11, 16]             // 6a 31 41 a9
    cmp x0, x9                          // 1f 00 09 eb
    b.lo 1f                             // a3 00 00 54
    cmp x0, x10                         // 1f 00 0a eb
    b.hs 1f                             // 62 00 00 54
    ldr x12, [x12]                      // 8c 01 40 f9
    add x0, x0, x12                     // 00 00 0c 8b
1:  br x16                              // 00 02 1f d6

precede:
    stp x0, x1, [sp, -80]!              // e0 07 bb a9
    stp x2, x3, [sp, 16]                // e2 0f 01 a9
    stp x4, x5, [sp, 32]                // e4 17 02 a9
    stp x6, x7, [sp, 48]                // e6 1f 03 a9
    str x30, [sp, 64]                   // fe 23 00 f9
    ldr x16, precede - 56               // b0 fd ff 58
    blr x16                             // 00 02 3f d6
    ldr x30, [sp, 64]                   // fe 23 40 f9
    ldp x6, x7, [sp, 48]                // e6 1f 43 a9
    ldp x4, x5, [sp, 32]                // e4 17 42 a9
    ldp x2, x3, [sp, 16]                // e2 0f 41 a9
    ldp x0, x1, [sp], 80                // e0 07 c5 a8
    ldr x16, precede - 64               // 90 fc ff 58
    br x16                              // 00 02 1f d6

renumber:
    ldr x10, renumber - 56              // 4a fe ff 58
    ldr w9, [x0, 4]                     // 09 04 40 b9
    cmp w9, 6                           // 3f 19 00 71
    b.hi 1f                             // 68 00 00 54
    ldr w9, [x10, x9, lsl 2]            // 49 79 69 b8
    str w9, [x0, 4]                     // 09 04 00 b9
1:  ldr x16, renumber - 64              // 50 fd ff 58
    br x16                              // 00 02 1f d6

second:
    mov x0, x1                          // e0 03 01 aa
    ldr x16, second - 64                // f0 fd ff 58
    br x16                              // 00 02 1f d6

clear:
    ldr x9, clear - 48                  // 89 fe ff 58
    ldr x9, [x9]                        // 29 01 40 f9
    ldr x16, clear - 64                 // d0 fd ff 58
    cbz x9, 1f                          // 69 00 00 b4
    mov x1, 1                           // 21 00 80 d2
    ldr x16, clear - 56                 // b0 fd ff 58
1:  br x16                              // 00 02 1f d6

forget:
    cbz x0, 1f                          // 20 01 00 b4
    lsr x14, x0, 26                     // 0e fc 5a d3
    mov x9, 40503                       // e9 c6 93 d2
    lsr x12, x0, 5                      // 0c fc 45 d3
    madd x14, x14, x9, x12              // ce 31 09 9b
    and x14, x14, 0x3fffff              // ce 55 40 92
    ldr x9, forget - 56                 // 89 fd ff 58
    add x9, x9, x14, lsl 4              // 29 11 0e 8b
    stp x0, xzr, [x9]                   // 20 7d 00 a9
1:  ldr x16, forget - 64                // f0 fc ff 58
    br x16                              // 00 02 1f d6

record:
    adr x11, record - 64                // 0b fe ff 10
    ldr x10, [x11, 8]                   // 6a 05 40 f9
    ldp x9, x12, [x10]                  // 49 31 40 a9
    cmp x9, x12                         // 3f 01 0c eb
    csetm x13, lo                       // ed 23 9f da
    /* A free is real once the budget is spent, if the heap has also passed its ceiling. */
    ldr x15, [x11, 56]                  // 6f 1d 40 f9
    cbnz x15, 1f                        // cf 01 00 b5
    tst x0, x13                         // 1f 00 0d ea
    b.eq 5f                             // c0 0d 00 54
    tst x0, 0xfff                       // 1f 2c 40 f2
    b.eq 1f                             // 40 01 00 54
    ldur x9, [x0, -8]                   // 09 80 5f f8
    ldr x12, [x10, 16]                  // 4c 09 40 f9
    subs x12, x12, x9                   // 8c 01 09 eb
    str x12, [x10, 16]                  // 4c 09 00 f9
    b.pl 1f                             // a5 00 00 54
    ldp x9, x12, [x10, 24]              // 49 b1 41 a9
    ldr x9, [x9]                        // 29 01 40 f9
    cmp x9, x12                         // 3f 01 0c eb
    b.hi 5f                             // 68 0c 00 54
    /* The stack holds the five operands, the settings, the size, the caller, and whether the log is open. */
1:  mov x9, 1                           // 29 00 80 d2
    stp xzr, x9, [sp, -80]!             // ff 27 bb a9
    str x13, [sp, 64]                   // ed 23 00 f9
    stp x0, x1, [sp, 16]                // e0 07 01 a9
    stp x2, x11, [sp, 32]               // e2 2f 02 a9
    ldr x9, [x11, 24]                   // 69 0d 40 f9
    ldr x0, [sp, x9, lsl 3]             // e0 7b 69 f8
    ldp x9, x12, [x11, 32]              // 69 31 42 a9
    ldr x9, [sp, x9, lsl 3]             // e9 7b 69 f8
    ldr x12, [sp, x12, lsl 3]           // ec 7b 6c f8
    mul x1, x9, x12                     // 21 7d 0c 9b
    stp x1, x30, [sp, 48]               // e1 7b 03 a9
    umulh x9, x9, x12                   // 29 7d cc 9b
    cbnz x9, 4f                         // 49 0a 00 b5
    cmp x1, x15                         // 3f 00 0f eb
    b.lo 4f                             // 03 0a 00 54
    cbz x13, 9f                         // 8d 00 00 b4
    adds x1, x1, 31                     // 21 7c 00 b1
    b.cs 4f                             // a2 09 00 54
    and x1, x1, -8                      // 21 f0 7d 92
9:  ldr x16, [x11, 16]                  // 70 09 40 f9
    blr x16                             // 00 02 3f d6
    ldp x11, x2, [sp, 40]               // eb 8b 42 a9
    ldr x30, [sp, 56]                   // fe 1f 40 f9
    cbz x0, 4f                          // e0 08 00 b4
    /* Enter it in the table of sizes. */
    ldr x10, [x11, 8]                   // 6a 05 40 f9
    lsr x14, x0, 26                     // 0e fc 5a d3
    mov x9, 40503                       // e9 c6 93 d2
    lsr x12, x0, 5                      // 0c fc 45 d3
    madd x14, x14, x9, x12              // ce 31 09 9b
    and x14, x14, 0x3fffff              // ce 55 40 92
    ldr x9, [x10, 40]                   // 49 15 40 f9
    add x9, x9, x14, lsl 4              // 29 11 0e 8b
    ldur x12, [x11, -8]                 // 6c 81 5f f8
    orr x12, x12, x2                    // 8c 01 02 aa
    stp x0, x12, [x9]                   // 20 31 00 a9
    /* In a build, give it twice the next number of the clock, plus one on another thread. */
    ldr x9, [x10, 40]                   // 49 15 40 f9
    ldur x12, [x9, -8]                  // 2c 81 5f f8
    cbz x12, 1f                         // cc 01 00 b4
    sub x13, x9, 8                      // 2d 21 00 d1
0:  ldxr x12, [x13]                     // ac 7d 5f c8
    add x12, x12, 1                     // 8c 05 00 91
    stxr w15, x12, [x13]                // ac 7d 0f c8
    cbnz w15, 0b                        // af ff ff 35
    mrs x13, tpidr_el0                  // 4d d0 3b d5
    ldur x15, [x9, -24]                 // 2f 81 5e f8
    cmp x13, x15                        // bf 01 0f eb
    lsl x12, x12, 1                     // 8c f9 7f d3
    cinc x12, x12, ne                   // 8c 05 8c 9a
    mov x13, 0x4000000                  // 0d 80 a0 d2
    add x9, x9, x13                     // 29 01 0d 8b
    str w12, [x9, x14, lsl 2]           // 2c 79 2e b8
1:  ldr x9, [sp, 64]                    // e9 23 40 f9
    cbz x9, 2f                          // 69 04 00 b4
    /* Write the mark. */
    add x9, x2, 7                       // 49 1c 00 91
    and x9, x9, -8                      // 29 f1 7d 92
    add x9, x0, x9                      // 09 00 09 8b
    movz x12, 0xebb7, lsl 48            // ec 76 fd d2
    movk x12, 0x1de0, lsl 32            // 0c bc c3 f2
    movk x12, 0xa110, lsl 16            // 0c 22 b4 f2
    movk x12, 0xca7e                    // cc 4f 99 f2
    str x12, [x9]                       // 2c 01 00 f9
    stp xzr, xzr, [x9, 8]               // 3f fd 00 a9
    /* Replace the last record of this address, or append one. */
    ldr x15, [x10, 48]                  // 4f 19 40 f9
    ldr x9, [x15, x14, lsl 3]           // e9 79 6e f8
    cbz x9, 6f                          // 89 00 00 b4
    ldr x12, [x9, 48]                   // 2c 19 40 f9
    cmp x12, x0                         // 9f 01 00 eb
    b.eq 8f                             // 20 01 00 54
6:  ldxr x9, [x10]                      // 49 7d 5f c8
    add x12, x9, 56                     // 2c e1 00 91
    stxr w13, x12, [x10]                // 4c 7d 0d c8
    cbnz w13, 6b                        // ad ff ff 35
    ldr x12, [x10, 8]                   // 4c 05 40 f9
    cmp x9, x12                         // 3f 01 0c eb
    b.hs 2f                             // a2 01 00 54
    str x9, [x15, x14, lsl 3]           // e9 79 2e f8
8:  ldr x12, [sp, 16]                   // ec 0b 40 f9
    stp x11, x12, [x9]                  // 2b 31 00 a9
    stp x2, x30, [x9, 16]               // 22 79 01 a9
    add x10, x10, 56                    // 4a e1 00 91
7:  ldxr x14, [x10]                     // 4e 7d 5f c8
    add x12, x14, 1                     // cc 05 00 91
    stxr w13, x12, [x10]                // 4c 7d 0d c8
    cbnz w13, 7b                        // ad ff ff 35
    mrs x12, tpidr_el0                  // 4c d0 3b d5
    stp x12, x14, [x9, 32]              // 2c 39 02 a9
    str x0, [x9, 48]                    // 20 19 00 f9
    /* Return the address, or store it and return zero. */
2:  ldr x9, [x11, 48]                   // 69 19 40 f9
    ldr x9, [sp, x9, lsl 3]             // e9 7b 69 f8
    cbz x9, 3f                          // 69 00 00 b4
    str x0, [x9]                        // 20 01 00 f9
    mov x0, 0                           // 00 00 80 d2
3:  add sp, sp, 80                      // ff 43 01 91
    ret                                 // c0 03 5f d6
    /* Leave the call to the real function, which fails in its own way. */
4:  ldp x0, x1, [sp, 16]                // e0 07 41 a9
    ldr x2, [sp, 32]                    // e2 13 40 f9
    add sp, sp, 80                      // ff 43 01 91
5:  ldr x16, [x11]                      // 70 01 40 f9
    br x16                              // 00 02 1f d6
