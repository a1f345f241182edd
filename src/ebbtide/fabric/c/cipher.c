/* AES-256-GCM and HMAC-SHA-256 from OpenSSL's libcrypto, which is loaded at run time so that the build needs none. */
#include "fabric.h"
#include <dlfcn.h>
#include <link.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { GET_TAG = 0x10, SET_TAG = 0x11, SAME_DIRECTION = -1, NO_ATEXIT = 0x80000, SCRUBBED_STACK_BYTES = 24 << 10 };

static void* (*EVP_CIPHER_CTX_new)(void);
static void (*EVP_CIPHER_CTX_free)(void*); /* it wipes the key */
static int (*EVP_CIPHER_CTX_ctrl)(void*, int, int, void*);
static int (*EVP_CipherInit_ex)(void*, const void* kind, void* engine, const void* key, const void* nonce, int seals);
static int (*EVP_CipherUpdate)(void*, void* out, int* out_size, const void* in, int size);
static int (*EVP_CipherFinal_ex)(void*, void* out, int* out_size);
static void* (*EVP_aes_256_gcm)(void);
static void* (*EVP_sha256)(void);
static void* (*HMAC)(const void* kind, const void* key, int key_size, const void* text, size_t, void* out, unsigned*);
static int (*CRYPTO_memcmp)(const void*, const void*, size_t);
static int (*OPENSSL_init_crypto)(uint64_t options, const void* settings);
static bool is_loaded;

/* The loader would hand this library to whatever later asks for its SONAME, though a program from conda, say, needs its
 * own newer one. With that name cut short, the loader searches as usual, and reuses this one only if it finds its file. */
static void hide_name(void* library) {
    struct link_map* map;
    if (dlinfo(library, RTLD_DI_LINKMAP, &map)) return;
    for (ElfW(Dyn)* entry = map->l_ld; entry->d_tag != DT_NULL; entry++) {
        void* page = (void*)((uintptr_t)&entry->d_un & -(uintptr_t)getpagesize());
        if (entry->d_tag == DT_SONAME && !mprotect(page, 1, PROT_READ | PROT_WRITE)) entry->d_un.d_val++;
    }
}

/* A job that stays on one machine needs no libcrypto, so its absence is no error yet. */
void cipher_load(void) {
    void* library = dlopen(getenv("EBBTIDE_LIBCRYPTO"), RTLD_NOW | RTLD_LOCAL);
    if (library) hide_name(library);
#define FIND(name) (name = dlsym(library, #name))
    is_loaded = library && FIND(EVP_CIPHER_CTX_new) && FIND(EVP_CIPHER_CTX_free) && FIND(EVP_CIPHER_CTX_ctrl) &&
                FIND(EVP_CipherInit_ex) && FIND(EVP_CipherUpdate) && FIND(EVP_CipherFinal_ex) &&
                FIND(EVP_aes_256_gcm) && FIND(EVP_sha256) && FIND(HMAC) && FIND(CRYPTO_memcmp) && FIND(OPENSSL_init_crypto);
    /* libcrypto would free its ciphers at exit, before the destructors and handlers that may still use MPI. */
    if (is_loaded) OPENSSL_init_crypto(NO_ATEXIT, NULL);
}

void cipher_require(void) {
    if (!is_loaded) die(ELIBACC, "links between machines need OpenSSL's libcrypto, so install that");
}

static void check(bool has_worked) {
    if (!has_worked) die(EPROTO, "libcrypto has failed");
}

void keyed_hash(const unsigned char key[KEY_BYTES], const void* text, size_t size, unsigned char hash[KEY_BYTES]) {
    check(HMAC(EVP_sha256(), key, KEY_BYTES, text, size, hash, NULL));
}

bool is_same_hash(const unsigned char a[KEY_BYTES], const unsigned char b[KEY_BYTES]) {
    return CRYPTO_memcmp(a, b, KEY_BYTES) == 0;
}

void* cipher_new(const unsigned char key[KEY_BYTES], bool seals) {
    void* cipher = EVP_CIPHER_CTX_new();
    check(cipher && EVP_CipherInit_ex(cipher, EVP_aes_256_gcm(), NULL, key, NULL, seals));
    return cipher;
}

void cipher_free(void* cipher) {
    if (cipher) EVP_CIPHER_CTX_free(cipher);
}

/* A key serves one direction of one link, so a record's number on that link is a nonce that never repeats. */
static void begin_record(void* cipher, uint64_t number) {
    uint64_t nonce[2] = {number, 0};
    check(EVP_CipherInit_ex(cipher, NULL, NULL, NULL, nonce, SAME_DIRECTION));
}

/* Writes both parts, encrypted, and then the tag. */
void cipher_seal(void* cipher, uint64_t number, const struct iovec parts[2], char* sealed) {
    int written;
    begin_record(cipher, number);
    for (int i = 0; i < 2; i++) {
        if (parts[i].iov_len) check(EVP_CipherUpdate(cipher, sealed, &written, parts[i].iov_base, parts[i].iov_len));
        sealed += parts[i].iov_len;
    }
    check(EVP_CipherFinal_ex(cipher, sealed, &written) && EVP_CIPHER_CTX_ctrl(cipher, GET_TAG, TAG_BYTES, sealed) > 0);
}

/* Decrypts in place. Returns whether the tag, which follows the text, is right. */
bool cipher_open(void* cipher, uint64_t number, char* text, int size) {
    int written;
    begin_record(cipher, number);
    if (size) check(EVP_CipherUpdate(cipher, text, &written, text, size));
    check(EVP_CIPHER_CTX_ctrl(cipher, SET_TAG, TAG_BYTES, text + size) > 0);
    return EVP_CipherFinal_ex(cipher, text + size, &written) == 1;
}

/* Setting up a key leaves copies in the thread's vector registers and on its dead stack, and an image holds both.
 * Doing the same work with a blank key overwrites the same registers. */
void scrub_thread(void) {
    static const unsigned char blank[KEY_BYTES];
    unsigned char hash[KEY_BYTES];
    keyed_hash(blank, blank, sizeof blank, hash);
    cipher_free(cipher_new(hash, true));
    volatile size_t size = SCRUBBED_STACK_BYTES; /* or the compiler would set the room aside before the calls above */
    explicit_bzero(__builtin_alloca(size), size);
}
