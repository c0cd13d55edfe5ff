#pragma once

#include "storage/archive/origin.hpp"
#include "storage/log/archive_port.hpp"

namespace halvard::archive {

/// Where one stream's entries wait until two archives have them. It says which offsets exist, and
/// so which belong in the stream's keepers: all from 0.
class Feed {
 public:
  virtual ~Feed() = default;

  /// The final entries that it still keeps. Both ends may be out of date, and only ever rise. Those
  /// before it have been released. Nothing until it knows.
  virtual std::optional<store::OffsetRange> kept() const = 0;
  /// Is past all that follows from the first `records` entries of its stream in the log. Nothing
  /// until it knows that those are committed.
  virtual std::optional<Offset> end_by(Offset records) const = 0;
  /// Delivers each entry from `from` on, in order, as it becomes final.
  virtual std::unique_ptr<log::Reader> follow(Offset from,
                                              std::function<void(log::Entry)> on_entry) = 0;
  /// `range` lies within `kept`.
  virtual Pending fetch(store::OffsetRange range, log::OnFetched done) = 0;
  /// Of these entries, those that `follow` has found in files on this disk. Each is given once.
  virtual Leads take_leads(store::OffsetRange /*range*/) { return {}; }
  /// Whether an archived entry is the one that belongs at its offset, if it can tell without a
  /// fetch.
  virtual std::optional<bool> recognises(const log::Entry& /*entry*/) const { return std::nullopt; }
  /// For a stripe: whether its source has a record that was taken later than this archived entry.
  virtual bool has_later_record(const log::Entry& /*entry*/) const { return false; }
  /// Two archives durably hold every entry before `end`. Each archiver that has to do with the
  /// stream calls it at its start and then at least once a second, and the highest counts.
  virtual void release(Offset end) = 0;
  /// This archive and another hold every entry before `secured` just now. They may be released only
  /// later. `takers` are as in `Holding`.
  virtual void set_progress(Offset /*secured*/, const std::vector<Address>& /*takers*/) {}
  /// For an archiver that the log nodes may not turn to: the entries before `end` were released.
  virtual void learn_released(Offset /*end*/) {}
  /// Whether the roster has the stream.
  virtual bool is_planned() const { return true; }
  /// Whether it is short of room, so that all that can be released should be.
  virtual bool full() = 0;
  /// Why it keeps entries that have been released, if that does harm.
  virtual std::string trouble() const { return {}; }
};

/// For a stream that has a chain in the log.
class LogFeed : public Feed {
 public:
  LogFeed(log::ArchivePort& port, std::string stream, const LogBeside& beside)
      : port_(port),
        stream_(std::move(stream)),
        neighbour_(beside.address),
        leads_{.directory = beside.directory} {}

  std::optional<store::OffsetRange> kept() const override { return port_.in_log(stream_); }
  std::optional<Offset> end_by(Offset records) const override {
    return kept() && kept()->end >= records ? std::optional(records) : std::nullopt;
  }
  std::unique_ptr<log::Reader> follow(Offset from,
                                      std::function<void(log::Entry)> on_entry) override {
    leads_.unread.clear();
    const auto note = [this](Offset offset, const store::Whereabouts& where) {
      leads_.unread[offset] = where;
    };
    return port_.follow(stream_, from, std::move(on_entry), {neighbour_, note});
  }
  Leads take_leads(store::OffsetRange range) override { return leads_.take(range); }
  Pending fetch(store::OffsetRange range, log::OnFetched done) override {
    return port_.fetch_from_log(stream_, range, std::move(done));
  }
  void release(Offset end) override { port_.release(stream_, end); }
  bool full() override { return port_.log_is_full(); }

 private:
  log::ArchivePort& port_;
  std::string stream_;
  Address neighbour_;
  Leads leads_;
};

}  // namespace halvard::archive
