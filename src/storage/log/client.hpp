#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "formats/log_entry.hpp"
#include "model/racks/rack_rule.hpp"
#include "model/shares/stripe_layout.hpp"
#include "runtime/env.hpp"

namespace halvard::log {

/// An entry and its neighbours in a batch must fit one message.
inline constexpr size_t kMaxEntryBytes = kMaxMessageBytes - (size_t{16} << 20);

/// The log gives up an entry only once this many archives have it.
inline constexpr size_t kArchiveCopies = 2;

/// The processes that hold the log.
struct Roster {
  std::vector<Address> logs;
  /// They serve what the log nodes have trimmed.
  std::vector<Address> archivers;
  /// For the streams with most bytes, which three neighbours in `ring` hold them, as told by
  /// `deal_seats`. Any other stream is placed by a hash of its name.
  std::map<std::string, size_t, std::less<>> seats;
  /// For each stream, the archivers that come first in its `archiver_order`: its two keepers, where
  /// its entries belong while those work and have room, and a spare.
  std::map<std::string, std::vector<Address>> keepers;
  /// For each archiver, the log node that it reads most cheaply.
  std::map<Address, Address> beside;
  /// For each stream of events, how its batches go as pieces. `keepers` has their stripes too.
  std::map<std::string, pieces::Layout, std::less<>> layouts;
  /// The log nodes on this process's machine.
  std::vector<Address> near;
  /// What log nodes sign receipts with.
  std::string secret;
  /// The places in `logs` of those that take new data. Copies lie on neighbours in this ring. If it
  /// is empty, all do, in order.
  std::vector<size_t> ring;
  /// For each log node, a number that those of one rack share. May be empty.
  std::vector<size_t> racks;
  /// The same for machines, whose log nodes count as one copy. It is empty if the log is on a
  /// single machine, where each counts.
  std::vector<size_t> machines;
  /// Where each archiver runs. May be empty.
  std::map<Address, racks::Site> archiver_sites;
  /// The archivers that take nothing new, and hand on what they have.
  std::set<Address> retired_archivers;
  /// Those of them whose host is only away. They give nothing up, since it will be theirs again.
  std::set<Address> resting_archivers;
  /// The length of the terms in which archives hand old entries on. With 0 they hand none on.
  uint64_t term_entries = 0;
  /// If set, gives the roster that has replaced this one, if any has. See `RosterWatch`.
  std::function<std::optional<Roster>()> newer;
};

struct WriterEvents {
  /// The stream is ours. `next` is the offset that the first append gets; everything before it is
  /// committed. `last` is the entry before it without its body, or nothing if the stream is new.
  std::function<void(Offset next, std::optional<Entry> last)> on_open;
  /// Every entry before `end` is synced on two log nodes.
  std::function<void(Offset end)> on_committed;
  /// Another writer took over. Uncommitted entries may or may not survive. This writer is finished.
  std::function<void()> on_fenced;
};

/// The one writer of a stream. It takes the stream over from any earlier writer, and rides out
/// lost log nodes and a lost etcd by itself, for as long as it lives.
class Writer {
 public:
  virtual ~Writer() = default;

  /// Only between `on_open` and `on_fenced`. The caller bounds `uncommitted_bytes`. An entry over
  /// `kMaxEntryBytes` throws `Error` and takes no offset, and the writer carries on.
  virtual Offset append(Entry entry) = 0;
  virtual size_t uncommitted_bytes() const = 0;
  /// False while the log nodes' disks have only their reserve left. Entries without blocks still
  /// fit; the caller holds back those with blocks.
  virtual bool has_room() const = 0;
  /// Why it cannot open or commit just now, as a plain sentence. Empty if it can.
  virtual std::string trouble() const = 0;
};

/// Entries that have left the log, and that no archive will give.
struct Gap {
  /// The first entry that may be there again.
  Offset end;
  /// Whether they were deleted on purpose. If so, `reach` is between theirs and the next entry's.
  bool deleted = false;
  Pulse reach;
};

struct ReadOptions {
  std::string stream;
  /// From a pulse, reading starts at or before the first entry whose reach passes it. If there is
  /// no such entry yet, it starts at or before the stream's last entry.
  std::variant<Offset, Pulse> from;
  Slice slice;
  /// A lazy reader's entries are held back, for at most 100 ms, until one of them `wakes`. If it
  /// takes shares, they also come as soon as a good many bytes have piled up.
  bool lazy = false;
  /// Called once, with a plain sentence, if the next entry has left the log, and was deleted or
  /// every archiver has said that it lacks it. Without this, the sentence is logged.
  std::function<void(const std::string&)> on_gone;
  /// Its entries come a little after those of the readers that a frame waits for.
  bool background = false;
  /// For a reader from an offset that can do without some entries. It is called in place of
  /// `on_gone`, once all before the gap are delivered.
  std::function<void(const Gap&)> on_gap;
  /// For a background reader that goes on for good. New entries come four times a second, together
  /// with those of the process's other such readers.
  bool paced = false;
};

/// Delivers a stream's committed entries in order, each once, from whichever replica or archiver
/// has them. It needs no etcd, waits for a stream that does not exist yet, and never gives up:
/// even after `on_gone` it carries on if the archive is restored.
class Reader {
 public:
  virtual ~Reader() = default;
  /// While paused, nothing is delivered and a bounded amount is buffered.
  virtual void set_paused(bool paused) = 0;
  /// Changes `ReadOptions::lazy`. Each change costs a request to a log node.
  virtual void set_lazy(bool lazy) = 0;
};

/// A process's way into the log. Its writers and readers share its links, and it outlives them.
/// Callbacks are never made from inside a call, and may destroy the writer or reader that made
/// them.
class Client {
 public:
  virtual ~Client() = default;

  /// Links to the stream's log nodes and their spares now, so that a later takeover need not. A
  /// client that only reads links to no spares.
  virtual void prepare_to_write(const std::string& /*stream*/) {}
  virtual std::unique_ptr<Writer> write(const std::string& stream, WriterEvents events) = 0;
  virtual std::unique_ptr<Reader> read(ReadOptions options,
                                       std::function<void(Delivery)> on_entry) = 0;
  /// Finds an offset that is past every entry committed before this call. The entries just before
  /// it may never commit, so lower ones follow for as long as the result lives. It finds
  /// nothing while too few log nodes answer. With over three, it needs all of them or else etcd.
  virtual std::shared_ptr<void> survey(const std::string& stream,
                                       std::function<void(Offset)> on_bound) = 0;
};

std::unique_ptr<Client> make_client(Env& env, Roster roster);

}  // namespace halvard::log
