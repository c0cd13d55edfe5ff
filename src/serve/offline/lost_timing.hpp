#pragma once

#include <set>

#include "formats/frame_commit.hpp"
#include "serve/offline/history.hpp"
#include "storage/store/store.hpp"

namespace halvard::offline {

/// The orders with which counting passes a hole in the timing stream: one for each source, since
/// nothing can be counted without its window. The timing system's is the last. There are none while
/// no later entry can be read. `known_run` is the newest run that the roots are known to have.
std::vector<WriteOff> orders_for_lost_timing(const History& history, store::OffsetRange hole,
                                             RunId known_run, const std::string& by);

/// The runs with a later window whose settings, or a table of theirs, lay in `hole`. `lost` has all
/// of the timing stream's holes.
std::set<RunId> runs_without_settings(History& history, store::OffsetRange hole,
                                      const log::Ranges& lost);

}  // namespace halvard::offline
