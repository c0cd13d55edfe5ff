#pragma once

#include <deque>

#include "model/instrument/coming_tables.hpp"
#include "storage/log/client.hpp"

namespace halvard {

/// Reads tables while ingest saves them, so that the first window under one need not wait for it.
/// Whatever it misses is fetched when that window comes.
class TablePrefetch {
 public:
  /// `whole` says that the section has completed its table.
  using OnSection = std::function<void(const TableSection&, const Bytes&, bool whole)>;

  void set_on_section(OnSection on_section) { on_section_ = std::move(on_section); }
  /// `first` is the entry of a table's first section. All but the newest so far are ignored.
  void fetch(log::Client& log, const std::string& timing_stream, Offset first);
  TableValues values() const { return tables_.values(); }

 private:
  void read_next(log::Client& log, const std::string& timing_stream);
  /// Returns whether more of the table may follow.
  bool take(const log::Delivery& entry);

  ComingTables tables_;
  OnSection on_section_;
  /// The first is being read.
  std::deque<Offset> wanted_;
  std::optional<Offset> newest_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard
