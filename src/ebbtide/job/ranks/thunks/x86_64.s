.intel_syntax noprefix

thread_pointer:
    mov rax, fs:0                       // 64 48 8b 04 25 00 00 00 00
    ret                                 // c3

gate:
    mov rax, [rip + gate - 48]          // 48 8b 05 c9 ff ff ff
    mov r11, fs:0                       // 64 4c 8b 1c 25 00 00 00 00
    cmp r11, [rax]                      // 4c 3b 18
    jne 1f                              // 75 06
    jmp [rip + gate - 56]               // ff 25 ad ff ff ff
1:  jmp [rip + gate - 64]               // ff 25 9f ff ff ff

sieve:
    mov rax, rdi                        // 48 89 f8
    sub rax, [rip + sieve - 48]         // 48 2b 05 c6 ff ff ff
    shr rax, 4                          // 48 c1 e8 04
    cmp rax, [rip + sieve - 40]         // 48 3b 05 c3 ff ff ff
    jae 1f                              // 73 12
    add rax, [rip + sieve - 32]         // 48 03 05 c2 ff ff ff
    cmp byte ptr [rax], 0               // 80 38 00
    je 1f                               // 74 06
    jmp [rip + sieve - 56]              // ff 25 9f ff ff ff
1:  jmp [rip + sieve - 64]              // ff 25 91 ff ff ff

shift:
    cmp rdi, [rip + shift - 56]         // 48 3b 3d c1 ff ff ff
    jb 1f                               // 72 13
    cmp rdi, [rip + shift - 48]         // 48 3b 3d c0 ff ff ff
    jae 1f                              // 73 0a
    mov rax, [rip + shift - 40]         // 48 8b 05 bf ff ff ff
    add rdi, [rax]                      // 48 03 38
1:  jmp [rip + shift - 64]              // ff 25 9e ff ff ff

precede:
    push rdi                            // 57
    push rsi                            // 56
    push rdx                            // 52
    push rcx                            // 51
    push r8                             // 41 50
    push r9                             // 41 51
    push rax                            // 50
    call [rip + precede - 56]           // ff 15 b9 ff ff ff
    pop rax                             // 58
    pop r9                              // 41 59
    pop r8                              // 41 58
    pop rcx                             // 59
    pop rdx                             // 5a
    pop rsi                             // 5e
    pop rdi                             // 5f
    jmp [rip + precede - 64]            // ff 25 a2 ff ff ff

renumber:
    mov r11, [rip + renumber - 56]      // 4c 8b 1d c1 ff ff ff
    mov eax, [rdi + 4]                  // 8b 47 04
    cmp eax, 6                          // 83 f8 06
    ja 1f                               // 77 07
    mov eax, [r11 + 4 * rax]            // 41 8b 04 83
    mov [rdi + 4], eax                  // 89 47 04
1:  jmp [rip + renumber - 64]           // ff 25 a4 ff ff ff

second:
    mov rdi, rsi                        // 48 89 f7
    jmp [rip + second - 64]             // ff 25 b7 ff ff ff

clear:
    mov rax, [rip + clear - 48]         // 48 8b 05 c9 ff ff ff
    cmp qword ptr [rax], 0              // 48 83 38 00
    je 1f                               // 74 0b
    mov esi, 1                          // be 01 00 00 00
    jmp [rip + clear - 56]              // ff 25 b0 ff ff ff
1:  jmp [rip + clear - 64]              // ff 25 a2 ff ff ff

forget:
    test rdi, rdi                       // 48 85 ff
    jz 1f                               // 74 30
    mov rcx, rdi                        // 48 89 f9
    shr rcx, 26                         // 48 c1 e9 1a
    imul rcx, rcx, 40503 * 32           // 48 69 c9 e0 c6 13 00
    add rcx, rdi                        // 48 01 f9
    shr rcx, 5                          // 48 c1 e9 05
    and ecx, 0x3fffff                   // 81 e1 ff ff 3f 00
    shl ecx, 4                          // c1 e1 04
    add rcx, [rip + forget - 56]        // 48 03 0d 9e ff ff ff
    mov [rcx], rdi                      // 48 89 39
    mov qword ptr [rcx + 8], 0          // 48 c7 41 08 00 00 00 00
1:  jmp [rip + forget - 64]             // ff 25 85 ff ff ff

record:
    lea r11, [rip + record - 64]        // 4c 8d 1d b9 ff ff ff
    mov r10, [r11 + 8]                  // 4d 8b 53 08
    mov rax, [r10]                      // 49 8b 02
    cmp rax, [r10 + 8]                  // 49 3b 42 08
    sbb r9, r9                          // 4d 19 c9
    /* A free is real once the budget is spent, if the heap has also passed its ceiling. */
    cmp qword ptr [r11 + 56], 0         // 49 83 7b 38 00
    jne 1f                              // 75 2c
    test rdi, r9                        // 4c 85 cf
    jz 5f                               // 0f 84 a5 01 00 00
    test edi, 0xfff                     // f7 c7 ff 0f 00 00
    jz 1f                               // 74 1b
    mov rax, [rdi - 8]                  // 48 8b 47 f8
    sub [r10 + 16], rax                 // 49 29 42 10
    jns 1f                              // 79 11
    mov rax, [r10 + 24]                 // 49 8b 42 18
    mov rax, [rax]                      // 48 8b 00
    cmp rax, [r10 + 32]                 // 49 3b 42 20
    ja 5f                               // 0f 87 82 01 00 00
    /* The stack holds the five operands, the settings, the size, whether the log is open (twice), and the caller. */
1:  push r9                             // 41 51
    push r9                             // 41 51
    push 0                              // 6a 00
    push r11                            // 41 53
    push rdx                            // 52
    push rsi                            // 56
    push rdi                            // 57
    push 1                              // 6a 01
    push 0                              // 6a 00
    mov rax, [r11 + 24]                 // 49 8b 43 18
    mov rdi, [rsp + 8 * rax]            // 48 8b 3c c4
    mov rax, [r11 + 32]                 // 49 8b 43 20
    mov rcx, [r11 + 40]                 // 49 8b 4b 28
    mov rax, [rsp + 8 * rax]            // 48 8b 04 c4
    mul qword ptr [rsp + 8 * rcx]       // 48 f7 24 cc
    jo 4f                               // 0f 80 48 01 00 00
    cmp rax, [r11 + 56]                 // 49 3b 43 38
    jb 4f                               // 0f 82 3e 01 00 00
    mov [rsp + 48], rax                 // 48 89 44 24 30
    test r9, r9                         // 4d 85 c9
    jz 6f                               // 74 0e
    add rax, 31                         // 48 83 c0 1f
    jc 4f                               // 0f 82 2a 01 00 00
    and rax, -8                         // 48 83 e0 f8
6:  mov rsi, rax                        // 48 89 c6
    call [r11 + 16]                     // 41 ff 53 10
    test rax, rax                       // 48 85 c0
    jz 4f                               // 0f 84 16 01 00 00
    /* Enter it in the table of sizes. */
    mov r11, [rsp + 40]                 // 4c 8b 5c 24 28
    mov r10, [r11 + 8]                  // 4d 8b 53 08
    mov rdx, [rsp + 48]                 // 48 8b 54 24 30
    mov rcx, rax                        // 48 89 c1
    shr rcx, 26                         // 48 c1 e9 1a
    imul rcx, rcx, 40503 * 32           // 48 69 c9 e0 c6 13 00
    add rcx, rax                        // 48 01 c1
    shr rcx, 5                          // 48 c1 e9 05
    and ecx, 0x3fffff                   // 81 e1 ff ff 3f 00
    shl ecx, 4                          // c1 e1 04
    mov r8, rcx                         // 49 89 c8
    add rcx, [r10 + 40]                 // 49 03 4a 28
    mov [rcx], rax                      // 48 89 01
    mov rsi, [r11 - 8]                  // 49 8b 73 f8
    or rsi, rdx                         // 48 09 d6
    mov [rcx + 8], rsi                  // 48 89 71 08
    /* In a build, give it twice the next number of the clock, plus one on another thread. */
    mov rsi, [r10 + 40]                 // 49 8b 72 28
    mov rcx, [rsi - 8]                  // 48 8b 4e f8
    jrcxz 9f                            // e3 2b
    mov ecx, 1                          // b9 01 00 00 00
    lock xadd [rsi - 8], rcx            // f0 48 0f c1 4e f8
    mov rdi, fs:0                       // 64 48 8b 3c 25 00 00 00 00
    sub rdi, [rsi - 24]                 // 48 2b 7e e8
    neg rdi                             // 48 f7 df
    adc ecx, ecx                        // 11 c9
    mov rdi, r8                         // 4c 89 c7
    shr rdi, 2                          // 48 c1 ef 02
    mov [rsi + rdi + 0x4000000], ecx    // 89 8c 3e 00 00 00 04
9:  cmp qword ptr [rsp + 56], 0         // 48 83 7c 24 38 00
    je 2f                               // 0f 84 80 00 00 00
    /* Write the mark. */
    lea rcx, [rdx + 7]                  // 48 8d 4a 07
    and rcx, -8                         // 48 83 e1 f8
    movabs rsi, 0xebb71de0a110ca7e      // 48 be 7e ca 10 a1 e0 1d b7 eb
    mov [rax + rcx], rsi                // 48 89 34 08
    xor esi, esi                        // 31 f6
    mov [rax + rcx + 8], rsi            // 48 89 74 08 08
    mov [rax + rcx + 16], rsi           // 48 89 74 08 10
    /* Replace the last record of this address, or append one. */
    shr r8, 1                           // 49 d1 e8
    add r8, [r10 + 48]                  // 4d 03 42 30
    mov rcx, [r8]                       // 49 8b 08
    jrcxz 7f                            // e3 06
    cmp [rcx + 48], rax                 // 48 39 41 30
    je 8f                               // 74 13
7:  mov ecx, 56                         // b9 38 00 00 00
    lock xadd [r10], rcx                // f0 49 0f c1 0a
    cmp rcx, [r10 + 8]                  // 49 3b 4a 08
    jae 2f                              // 73 3c
    mov [r8], rcx                       // 49 89 08
8:  mov [rcx], r11                      // 4c 89 19
    mov rsi, [rsp + 16]                 // 48 8b 74 24 10
    mov [rcx + 8], rsi                  // 48 89 71 08
    mov [rcx + 16], rdx                 // 48 89 51 10
    mov rsi, [rsp + 72]                 // 48 8b 74 24 48
    mov [rcx + 24], rsi                 // 48 89 71 18
    mov rsi, fs:0                       // 64 48 8b 34 25 00 00 00 00
    mov [rcx + 32], rsi                 // 48 89 71 20
    mov esi, 1                          // be 01 00 00 00
    lock xadd [r10 + 56], rsi           // f0 49 0f c1 72 38
    mov [rcx + 40], rsi                 // 48 89 71 28
    mov [rcx + 48], rax                 // 48 89 41 30
    /* Return the address, or store it and return zero. */
2:  mov rcx, [r11 + 48]                 // 49 8b 4b 30
    mov rcx, [rsp + 8 * rcx]            // 48 8b 0c cc
    jrcxz 3f                            // e3 05
    mov [rcx], rax                      // 48 89 01
    xor eax, eax                        // 31 c0
3:  add rsp, 72                         // 48 83 c4 48
    ret                                 // c3
    /* Leave the call to the real function, which fails in its own way. */
4:  add rsp, 16                         // 48 83 c4 10
    pop rdi                             // 5f
    pop rsi                             // 5e
    pop rdx                             // 5a
    pop r11                             // 41 5b
    add rsp, 24                         // 48 83 c4 18
5:  jmp [r11]                           // 41 ff 23
