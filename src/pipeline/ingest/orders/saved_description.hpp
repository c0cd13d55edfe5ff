#pragma once

// A revision's tables are bodies of entries of the timing stream, so they are replicated, archived
// and repaired as it is. Readers that take only heads never see them.

#include <functional>
#include <memory>

#include "formats/source_record.hpp"
#include "model/instrument/revision.hpp"
#include "storage/log/client.hpp"

namespace halvard {

// Dropping the result of these cancels them. `on_gone` is as in `log::ReadOptions`.

/// Gives the tables their values, one after another. At least one lacks them.
[[nodiscard]] std::shared_ptr<void> fetch_tables(log::Client& log, const std::string& timing_stream,
                                                 Parts parts, std::function<void(Parts)> done,
                                                 std::function<void(const std::string&)> on_gone);

/// The record with the settings in force, which are at least as new as any that were before this
/// call.
[[nodiscard]] std::shared_ptr<void> fetch_settings_record(log::Client& log,
                                                          const std::string& timing_stream,
                                                          std::function<void(const Record&)> done);

}  // namespace halvard
