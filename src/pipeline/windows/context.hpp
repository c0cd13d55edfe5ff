#pragma once

#include <map>
#include <memory>

#include "model/instrument/instrument.hpp"
#include "pipeline/windows/table_prefetch.hpp"
#include "pipeline/windows/timing_records.hpp"
#include "storage/log/client.hpp"
#include "storage/pieces/fetcher.hpp"

namespace halvard {

class NewestWindow;

/// A large window is cut after the entry that takes a part past this, so a part fits a message.
inline constexpr size_t kWindowPartBytes = size_t{16} << 20;

/// What every part of a process that reads one instrument's log shares.
struct Context {
  Context(Env& process, const Instrument& described, const log::Roster& roster)
      : env(process),
        instrument(described),
        log(log::make_client(process, roster)),
        pieces(process, roster) {}

  Env& env;
  const Instrument& instrument;
  std::unique_ptr<log::Client> log;
  pieces::Fetcher pieces;
  TimingRecords timing;
  size_t part_bytes = kWindowPartBytes;
  /// A few versions of the settings, so that a new reader seldom has to fetch them.
  std::map<uint64_t, std::shared_ptr<const Settings>> settings;
  TablePrefetch coming_tables;
  /// It lives while any `Watermarks` does.
  std::weak_ptr<NewestWindow> newest_window;
};

}  // namespace halvard
