"""Ways in which a rank could learn of another's files, tried with no shared file system and under `mpiexec`.

`python -m tests.directory.ways_to_learn [WORD...]` tries all, or those whose names have one of the words.
"""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

from tests.data.rig import cluster_for
from tests.directory import in_turn

SOURCES = {
    "log.c": r"""
        #include <fcntl.h>
        #include <stdio.h>
        #include <sys/stat.h>
        #include <unistd.h>
        int main(int count, char** words) {
            FILE* log = fopen("log", "a");
            struct stat status = {0};
            if (*words[1] == 't') status.st_size = ftell(log);
            if (*words[1] == 's') fstat(fileno(log), &status);
            fputs(status.st_size ? "row\n" : "heading\n", log);
            printf("%ld", status.st_size);
        }""",
    "log.cc": """
        #include <fstream>
        #include <iostream>
        int main(int count, char** words) {
            std::ofstream log("log", std::ios::app);
            log << "row" << std::endl;
            if (*words[1] == 't') std::cout << log.tellp();
        }""",
    "log.f90": """
        character :: how
        integer :: length = 0
        call get_command_argument(1, how)
        if (how == 'a') open(10, file='log', position='append', action='write')
        if (how /= 'p') inquire(file='log', size=length)
        if (how == 'a') write(10, *) 'row'
        print *, length
        end""",
}
BUILDS = "cc log.c -o c", "cc -static log.c -o static", "c++ log.cc -o c++", "gfortran log.f90 -o fortran"
LOG = "log = open('log', 'ab', 0); log.write(b'row'); "
IN_C = LOG + "libc, status = ctypes.CDLL(None), (ctypes.c_long * 18)(); "
OWN = "; save(f'out-{rank}')"
CHILD = "import glob, importlib.metadata as m, pathlib; m.version('numpy'); open('log', 'a').write('row'); "
IMPORT = """import importlib.util; importlib.util.find_spec('none')
if not rank: sh('mkdir -p $(dirname {0}); echo > {0}'); importlib.invalidate_caches()
try: import {1}
except ImportError: seen = 'missing'"""

# These must give the answers of `mpiexec`.
APART = {
    "a spawned pool": "with multiprocessing.get_context('spawn').Pool(1) as p: seen = p.map(save, [f'out-{rank}'])",
    "glob": "save(f'out-{rank}.txt'); seen = glob.glob(f'out-{rank}*'), glob.glob(f'*{rank}.txt', root_dir='.')",
    "Path.glob": "save(f'out-{rank}.txt'); seen = [path.name for path in pathlib.Path().glob(f'*-{rank}.*')]",
    "a child Python": f'''seen = sh(f"""{{sys.executable}} -c "{CHILD}print(glob.glob('a*'))" >> log; echo $?""")''',
    "one link": "try: os.symlink('/etc', 'lock')\nexcept FileExistsError: seen = os.readlink('lock')",
    "a folder that it then makes": "seen = os.path.exists('out') or os.mkdir('out')",
    "a folder that a shell makes": "seen = sh('[ -d a/b ] || { mkdir -p a/b; echo made; }')",
    "a renamed folder": "seen = os.path.isdir('out') or (os.mkdir('draft'), os.rename('draft', 'out'))",
    "logging": "logging.FileHandler('log').emit(logging.makeLogRecord({}))",
    "logs of C and C++": "seen = sh('BUILT/c plain; BUILT/c++ plain')",
    "output of Fortran": "seen = sh('BUILT/fortran plain >> log 2>&1; echo $?')",
    "output of tools": 'seen = sh(\'for t in cat "grep a" "tee -a log" head tail; do echo a | $t >> log; done\')',
}
# These may stop the job instead, if it names the file.
NEEDS = {
    "fstat": LOG + "seen = os.fstat(log.fileno()).st_size",
    "lseek": LOG + "seen = os.lseek(log.fileno(), 0, os.SEEK_END)",
    "tell": LOG + "seen = log.tell()",
    "fstatat": IN_C + "libc.fstatat(log.fileno(), b'', status, 0x1000); seen = status[6]",
    "fstat by number": IN_C + "libc.syscall(5, log.fileno(), status); seen = status[6]",
    "lseek by number": IN_C + "seen = libc.syscall(8, log.fileno(), 0, os.SEEK_END)",
    "statx": LOG + "seen = sh('stat -c%s -', stdin=log)",
    "ftell in C": "seen = sh('BUILT/c tell')",
    "fstat in C": "seen = sh('BUILT/c stat')",
    "ftell in a static program": "seen = sh('BUILT/static tell')",
    "ftell with no environment": "seen = sh('BUILT/c tell', env={})",
    "tellp in C++": "seen = sh('BUILT/c++ tell')",
    "append in Fortran": "seen = sh('BUILT/fortran append')",
    "inquire in Fortran": "seen = sh('BUILT/fortran inquire')" + OWN,
    "test in a shell": "seen = sh('test -s log; echo $?')" + OWN,
    "a glob that matches": "seen = glob.glob('out-*')" + OWN,
    "a listing after a glob": "glob.glob('none-*'); seen = sorted(set(os.listdir()) & {'out-0'})" + OWN,
    "find": "seen = sh('find -name out-0')" + OWN,
    "access": "seen = os.access('out-0', os.R_OK)" + OWN,
    "openat": "save(f'out-{rank}'); os.open('out-0', os.O_RDONLY, dir_fd=os.open('.', os.O_RDONLY))",
    "O_EXCL": "open('lock', 'x')",
    "a link as a lock": "os.symlink(str(rank), 'lock')",
    "a link that is let go": "os.symlink('a', 'lock'); os.remove('lock')",
    "through a link": "os.symlink('out-0', f'link-{rank}'); seen = os.path.exists(f'link-{rank}')" + OWN,
    "an import": IMPORT.format("out0.py", "out0"),
    "an import from a namespace package": IMPORT.format("out0/kernel.py", "out0.kernel"),
    "truncate": "os.truncate('out-0', 0) if rank else save('out-0')",
    "mv -n": "save(f'out-{rank}'); sh(f'mv -n out-{rank} lock'); seen = os.path.exists(f'out-{rank}')",
    "a named pipe": "sh('mkfifo lock'); seen = open('lock').read(1) if rank else os.write(os.open('lock', 2), b'a')",
    "inotify": """libc = ctypes.CDLL(None); events = libc.inotify_init(); libc.inotify_add_watch(events, b'.', 0x100)
if rank: seen = len(os.read(events, 99))
else: os.system('(sleep 5; echo > out-0) &')""",
    "MPI-IO": """file = MPI.File.Open(MPI.COMM_SELF, 'log', MPI.MODE_CREATE | MPI.MODE_WRONLY | MPI.MODE_APPEND)
seen = file.Get_size(); file.Write(b'row'); file.Close()""",
}
# These are a known issue.
UNSEEN = {
    "a folder's links": "seen = os.stat('.').st_nlink; os.mkdir(f'out-{rank}')",
    "a folder's time": "seen = os.stat('.').st_mtime == 1; os.utime('.', (1, 1))",
}


def build(folder):
    for name, text in SOURCES.items():
        (folder / name).write_text(text)
    for command in BUILDS:
        subprocess.run(command.split(), cwd=folder, check=True)
    return folder


def outcome(client, built, pieces, as_program=False):
    """Either "right", or "stops by name", or what has happened instead."""
    pieces = [piece.replace("BUILT", str(built)) for piece in pieces]
    script = Path(shutil.copy(in_turn.__file__, mkdtemp(dir=built)))
    command = [sys.executable, "-B", script.name, *pieces]
    if as_program:
        job = client.run(command, 2, directory=script.parent).id
    else:
        job = client.submit(f"{script}:InTurn", {"pieces": pieces}, workers=1, policy="fixed").id
    if (status := client.wait(job, 200)).state != "completed":
        is_named = re.search("needs '(log|lock|out-.|out0.*)'.*no shared file system", status.error)
        return "stops by name" if is_named else status.error
    printed = b"".join(line.data for line in client.logs(job) if line.rank == 0).decode()
    found = printed.strip() if as_program else client.result(job)
    mpiexec = Path(sys.executable).with_name("mpiexec")
    expected = subprocess.check_output([mpiexec, "-n", "2", *command], cwd=script.parent, text=True).strip()
    return "right" if found == expected else f"gives {found} for {expected}"


if __name__ == "__main__":
    with TemporaryDirectory() as top, cluster_for("private", Path(top)) as cluster, cluster.client() as client:
        built = build(Path(mkdtemp(dir=top)))
        for name, piece in (APART | NEEDS | UNSEEN).items():
            if any(word in name for word in sys.argv[1:] or [""]):
                print(f"{name}: {outcome(client, built, [piece])}", flush=True)
