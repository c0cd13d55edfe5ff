#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "model/instrument/instrument.hpp"
#include "pipeline/catalogue/index.hpp"

namespace halvard::catalogue {

/// Changes records of an instrument's catalogue, in order of calling. Any member may have one: it
/// takes the stream over when it has something to do, and again if another editor takes it.
///
/// Callers bound the changes under way. Dropping a `Pending` cancels only the callback, and no
/// callback may destroy the editor.
class Editor {
 public:
  /// Edits the record, or returns false to leave it alone. After a takeover it is called again, and
  /// may find its own earlier edit there. With `lost`, any earlier record has no copy left.
  using Change = std::function<bool(Record&, bool lost)>;

  Editor(Env& env, log::Client& log, const Instrument& instrument)
      : env_(env), log_(log), stream_(instrument.catalogue_stream()) {}

  /// `done` gets the record once it is saved.
  Pending edit(RunId run, Change change, std::function<void(const Record&)> done);
  /// Saves a run's late part and its encoded bins, unless the record's part is no longer the one at
  /// `part.at`. `done` gets the record either way.
  Pending replace_late(RunId run, LatePart part, Bytes bins,
                       std::function<void(const Record&)> done);
  /// As `edit`, with a body for the entry, whose offset `change` is given. A lost record is left.
  Pending attach(RunId run, std::function<bool(Record&, Offset at)> change, Bytes body,
                 std::function<void(const Record&)> done);
  /// Ends the turn of a run that was being reduced, and whose record has no copy left.
  Pending drop_lost_reductions(RunId run);
  /// Raises `Entry::imported_before` to at least `before`. `done` gets it once it is saved.
  Pending note_imported(RunId before, std::function<void(RunId)> done);
  /// Has every index forget the entries that it has read, since it may hold lost ones.
  Pending outdate(std::function<void()> done);
  /// `done` gets the highest run that has a summary.
  Pending find_newest(std::function<void(RunId)> done);
  /// Why a change cannot be saved just now, as a plain sentence. Empty if none is held up.
  std::string trouble() const;
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  struct Job {
    /// Without it, the job is about the last entry's run, which needs no reading.
    std::optional<RunId> run;
    std::function<bool(Entry&, bool lost)> change;
    std::function<void(const Entry&)> done;
    /// Of the entry, if one is written.
    Bytes body;
    /// What it came to, which holds once the entries before `end` are committed.
    Entry result;
    Offset end;
  };

  Pending add(Job job, std::function<void(const Entry&)> done);
  void open();
  void on_fenced();
  void advance();
  bool apply(Job& job);

  Env& env_;
  log::Client& log_;
  std::string stream_;
  std::unique_ptr<log::Writer> writer_;
  /// While the stream is open. It includes what is appended and not yet committed.
  std::optional<Index> index_;
  std::optional<Search> search_;
  Offset committed_;
  uint64_t written_bytes_ = 0;
  std::deque<Job> jobs_;
  /// How many of the first jobs wait only for their commit.
  size_t applied_ = 0;
  Duration longest_rest_{};
  Pending resting_;
  Pending advancing_;
};

}  // namespace halvard::catalogue
