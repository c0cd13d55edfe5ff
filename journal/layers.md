# The source in layers

## The problem

`src/` was nearly 30 folders side by side in one globbed library. A script over the includes showed about half
of the folders on circles. Nothing said where a new line belonged, and nothing stopped the next circle.

Listing the includes file by file showed three causes, and almost no real circle between files:

- **Formats lived in the role that writes them.** A dozen folders included `ingest`, most for its record. The
  store included the log for `Entry`, and the workers included the tree for its messages.
- **`cluster/` was the bottom and the top.** Every client needs the facility file, and `roles.cpp` needs
  every role.
- **A few functions stood in the wrong file.** The source library reached into ingest for two helpers,
  and placement needed a running cluster for one function on URLs.

So a handful of declarations were moved by hand, and the rest is whole files.

## The choices

**One order, and not a graph.** Each layer links the one before it. A graph could also say that `sdk` does
not need `pipeline`, but a newcomer can hold a list in mind. The shared library takes only the objects
that it needs anyway.

**`platform` comes after `pipeline`,** though it needs only `runtime`. So the check that forbids an upward
include also keeps sockets and etcd's client out of protocol code. One file broke that rule, the
catalogue's operator, and only the command line used it.

**`formats` is a layer after `compute`, and not a part of `model`.** A commit holds packed counts, and a
batch holds packed blocks. Putting formats first would have split both packers from their own formats.

**`cluster` is a layer before `sdk`.** A source reads `client.toml`, which holds the facility and implies
the placement. With placement under `ops`, the source library would include upwards.

**The recount is under `serve`.** The NeXus export reads runs through it, so it cannot be under `ops`.

**Includes show the layer** (`storage/log/client.hpp`). An include path for each layer would have spared
every edit, and let the compiler refuse upward includes. But a reader could not see a layer at the
point of use, and circles inside a layer need the script anyway.

**Namespaces and the folders of tests stayed.** Changing them adds nothing that the includes do not show,
and the tests' names are what CI's labels and people's habits use. The cost is that `platform` holds
`shell::`, and that `formats` holds several namespaces.

**The move was a script,** rerun on the newest commit, since other work went on in nearly every folder.
Moving folder by folder would have made each of those changes conflict, and rebuilt everything each time.

## The source library's headers

Seventeen were installed, among them `Env`, links and etcd's interface, because one default value came
from `core.hpp`. Now there are ten. `<halvard/source/source.hpp>`, the only one that the docs name, is
installed where it was. `Batch` is both the interface and the wire format, so MessagePack's header is
still needed. A second type would have needed a conversion on the path, and two lists of fields.

## Durations

The five `timing.hpp` files became `runtime/durations.hpp`. Each part keeps its namespace, so one can now
see five different least waits in one place. A duration that only one file uses stayed beside its use.

## Libraries

| by hand | now | why |
| --- | --- | --- |
| Beast's private base64 | OpenSSL's | It is linked already. |
| JSON matched by prefix in the viewer | nlohmann's SAX parser, stopped at the wanted field | A whole parse of each summary, once for each gateway, would be inside the wait that the benchmark measures. That cost was not measured. |
| etcd's HTTP request | Beast writes it, as it already parsed the reply | The connections stay ours. They share routes and TLS with all links, and a swap must know whether any byte was sent. |
| `parse_url`, 14 lines, and the gateway's unescaping | unchanged | Boost.URL needs Boost 1.81, and the build is on Debian 12's default of 1.74. libcurl loads some 30 libraries into each of thousands of processes. Debian's uriparser is shared only, so every host would need one more package for these lines. Take Boost.URL when Boost moves on. |
