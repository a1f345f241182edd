"""The live page that the controller serves: its routes, and its scripts and styles in `static/`.

`static/vendor/` holds unchanged files of uPlot 1.6.32 (`npm pack uplot`), so that the page fetches nothing from
outside.
"""
