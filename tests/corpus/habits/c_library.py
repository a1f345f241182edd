"""What the C library keeps between calls."""

from tests.corpus.writing import CALLS, HEADS, LOADS, build, cases, habit, write_probe

FILLS = 'for (int i = 0; i < 99; i++) sprintf(line + 3 * i, "%2d ", i); strtok(line, " ");'
NEXT = 'double go(int x) { while (--x) strtok(0, " "); return atoi(strtok(0, " ")); }'


def write(folder, source, body=CALLS):
    build(folder, f"{HEADS}#include <search.h>\n#include <string.h>\n{source}")
    write_probe(folder, body, LOADS)


@habit
@cases(
    "start",
    [
        "char line[999]; void init(void) { %s }",
        "char *line; void init(void) { line = malloc(999); %s }",
        "char *line; void init(void) {} __attribute__((constructor)) static void load() { line = malloc(999); %s }",
    ],
    ids=["static", "allocated", "as it loads"],
)
def strtok(folder, start):
    write(folder, start % FILLS + NEXT)


@habit
def strtok_in_pythons_memory(folder):
    body = CALLS.replace("self.library.init()", "self.line = (ctypes.c_char * 999)(); self.library.init(self.line)")
    write(folder, f"void init(char *line) {{ {FILLS} }} {NEXT}", body)


@habit
def strtok_on_the_stack(folder):
    write(folder, f'void init(void) {{}} double go(int x) {{ char line[999]; {FILLS} return atoi(strtok(0, " ")); }}')


@habit
def getopt(folder):
    init = 'char *words[] = {"k", "-n", "7", 0}; while (getopt(3, words, "n:") > 0) n = atoi(optarg);'
    write(folder, f"int n; void init(void) {{ {init} }} double go(int x) {{ return n; }}")


@habit
def getopt_within_an_argument(folder):
    init = 'char *words[] = {"k", "-ab", 0}; n = 1000 * optind, n += getopt(2, words, "ab");'
    write(folder, f"int n; void init(void) {{ {init} }} double go(int x) {{ return n; }}")


@habit
def hsearch(folder):
    init = 'void init(void) { hcreate(9), hsearch((ENTRY){"u", calloc(1, 8)}, ENTER); }'
    write(folder, init + 'double go(int x) { return *(double *)hsearch((ENTRY){"u"}, FIND)->data += x; }')
