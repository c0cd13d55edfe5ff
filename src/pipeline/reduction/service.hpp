#pragma once

#include "pipeline/reduction/host.hpp"
#include "storage/archive/offline_service.hpp"

namespace halvard::reduction {

/// What makes a process a reducer: it coordinates the reductions that roots ask for, and does the
/// jobs that coordinators send. `archive` may be null.
std::unique_ptr<archive::OfflineService> make_service(Env& env, log::Roster roster, Threads threads,
                                                      std::shared_ptr<archive::Directory> archive,
                                                      archive::FindInstrument find);

}  // namespace halvard::reduction
