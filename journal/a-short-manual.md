# A manual of half the length

## The problem

The manual had grown to 53,000 words on 27 pages, since each fix added a sentence. It had no tutorial. Earlier attempts to shorten it had compressed sentences
and kept every fact, which produced lines that only their author could read. The references of commands, settings and routes repeated the code by hand.

## Options

| Option | Words | Verdict |
| --- | --- | --- |
| Compress the sentences further | Not tried again | That is what had made the text hard to read. |
| Four long pages | The same | A link or a search lands in 6,000 words. The four parts are the README's table instead, with one topic a page. |
| Generate the references | 7,800 became 5,300 | Chosen. An option that several commands share is described once, and each entry has one source. |
| Drop what the product says itself | About 20,000 fewer, with the next row | Chosen. If Ebbtide stops, names the cause and prints the remedy, the manual needs only the general rule. What could mislead silently stays. |
| Move internals and rare cases here | | Chosen. They are the sections headed "As built for 0.6.0", in the entries on their designs. Nothing keeps them current. |

The settings' descriptions are the comments on their fields. `msgspec.Meta(description=...)` would have needed no parsing of source, but it would have put an `Annotated` on 130 fields.
The generator fails on a setting with no comment, and on a route with no docstring.

## The tutorial's cluster

The simulated cloud has no command that kills a machine, and its boots take a minute unless its clock is sped up, which distorts the bill. Two `join` processes on one computer
start in two seconds, die by `kill -9`, and are what a team would really run. So the tutorial uses those, and `tests/docs/test_tutorial.py` types it.
