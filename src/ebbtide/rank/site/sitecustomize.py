"""In a traced rank this folder leads `PYTHONPATH`, so that every Python that a rank starts runs `../intentions.py`.

That may be any Python, with or without Ebbtide. The `sitecustomize` that this one hides is run afterwards.
"""

import os
import sys


def _declare_intentions(path):  # type: (str) -> None
    from importlib.machinery import SourceFileLoader

    name = "_ebbtide_intentions"
    module = sys.modules[name] = type(sys)(name)
    SourceFileLoader(name, path).exec_module(module)
    module.declare_intentions()


_folder = os.path.dirname(__file__)
sys.path[:] = [entry for entry in sys.path if entry != _folder]
if sys.hexversion >= 0x03070000:
    _declare_intentions(os.path.join(os.path.dirname(_folder), "intentions.py"))
_this_module = sys.modules.pop("sitecustomize")  # Python 2 would clear a module that nothing refers to
__import__("sitecustomize")  # if there is no other, `site` ignores the error, as it always does
