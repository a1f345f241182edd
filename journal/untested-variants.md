# Variants of known issues that have no test

A second reader (a model) compared the README's known issues with the expected failures, claim by claim. Every row has a test. These
variants rest on a tester's report or on reading the code.

| area | variant |
| --- | --- |
| files | A library's thread that empties a file elsewhere. An outside reader of a job whose steps run programs. A drawn database that is opened twice. |
| older jobs | A needless restart over a file in the cache, or over a Cython object with a memory view. |
| `--from` | Needless stops over an environment variable, or over records with no keys. A timed folder's file that a log or a link names. A heading from C that ends in a number, and one of two lines in a gzip file, which stops the job. |
| the pool | A state that grows later and fills the store. `down` after a launch that had been given up. |
