# Variants of known issues that have no test

A second reader (a model) compared the README's known issues with the expected failures, claim by claim. Every row has a test. These
variants rest on a tester's report or on reading the code.

| area | variant |
| --- | --- |
