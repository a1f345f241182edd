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

record:
    lea r11, [rip + record - 64]        // 4c 8d 1d b9 ff ff ff
    mov r10, [r11 + 8]                  // 4d 8b 53 08
    mov rax, [r10]                      // 49 8b 02
    cmp rax, [r10 + 8]                  // 49 3b 42 08
    jae 5f                              // 0f 83 0d 01 00 00
    /* A free is real once the budget is spent, if the heap has also passed its ceiling. */
    cmp qword ptr [r11 + 56], 0         // 49 83 7b 38 00
    jne 1f                              // 75 2c
    test rdi, rdi                       // 48 85 ff
    jz 5f                               // 0f 84 fd 00 00 00
    test edi, 0xfff                     // f7 c7 ff 0f 00 00
    jz 1f                               // 74 1b
    mov rax, [rdi - 8]                  // 48 8b 47 f8
    sub [r10 + 16], rax                 // 49 29 42 10
    jns 1f                              // 79 11
    mov rax, [r10 + 24]                 // 49 8b 42 18
    mov rax, [rax]                      // 48 8b 00
    cmp rax, [r10 + 32]                 // 49 3b 42 20
    ja 5f                               // 0f 87 da 00 00 00
    /* The stack holds the five operands, then the settings, the size and the caller. */
1:  push 0                              // 6a 00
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
    jo 4f                               // 0f 80 a7 00 00 00
    cmp rax, [r11 + 56]                 // 49 3b 43 38
    jb 4f                               // 0f 82 9d 00 00 00
    mov [rsp + 48], rax                 // 48 89 44 24 30
    add rax, 31                         // 48 83 c0 1f
    jc 4f                               // 0f 82 8e 00 00 00
    and rax, -8                         // 48 83 e0 f8
    mov rsi, rax                        // 48 89 c6
    call [r11 + 16]                     // 41 ff 53 10
    test rax, rax                       // 48 85 c0
    jz 4f                               // 74 7e
    /* Write the mark. */
    mov rdx, [rsp + 48]                 // 48 8b 54 24 30
    lea rcx, [rdx + 7]                  // 48 8d 4a 07
    and rcx, -8                         // 48 83 e1 f8
    movabs rsi, 0xebb71de0a110ca7e      // 48 be 7e ca 10 a1 e0 1d b7 eb
    mov [rax + rcx], rsi                // 48 89 34 08
    xor esi, esi                        // 31 f6
    mov [rax + rcx + 8], rsi            // 48 89 74 08 08
    mov [rax + rcx + 16], rsi           // 48 89 74 08 10
    /* Append the record. */
    mov r11, [rsp + 40]                 // 4c 8b 5c 24 28
    mov r10, [r11 + 8]                  // 4d 8b 53 08
    mov ecx, 48                         // b9 30 00 00 00
    lock xadd [r10], rcx                // f0 49 0f c1 0a
    cmp rcx, [r10 + 8]                  // 49 3b 4a 08
    jae 2f                              // 73 2a
    mov [rcx], r11                      // 4c 89 19
    mov rsi, [rsp + 16]                 // 48 8b 74 24 10
    mov [rcx + 8], rsi                  // 48 89 71 08
    mov [rcx + 16], rdx                 // 48 89 51 10
    mov rsi, [rsp + 56]                 // 48 8b 74 24 38
    mov [rcx + 24], rsi                 // 48 89 71 18
    mov rsi, fs:0                       // 64 48 8b 34 25 00 00 00 00
    mov [rcx + 32], rsi                 // 48 89 71 20
    mov [rcx + 40], rax                 // 48 89 41 28
    /* Return the address, or store it and return zero. */
2:  mov rcx, [r11 + 48]                 // 49 8b 4b 30
    mov rcx, [rsp + 8 * rcx]            // 48 8b 0c cc
    jrcxz 3f                            // e3 05
    mov [rcx], rax                      // 48 89 01
    xor eax, eax                        // 31 c0
3:  add rsp, 56                         // 48 83 c4 38
    ret                                 // c3
    /* Leave the call to the real function, which fails in its own way. */
4:  add rsp, 16                         // 48 83 c4 10
    pop rdi                             // 5f
    pop rsi                             // 5e
    pop rdx                             // 5a
    pop r11                             // 41 5b
    pop rax                             // 58
5:  jmp [r11]                           // 41 ff 23
