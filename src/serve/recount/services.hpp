#pragma once

#include "storage/archive/neighbour.hpp"
#include "storage/archive/offline_service.hpp"

namespace halvard::recount {

/// Lets other hosts read an archiver's entries, and have it count them.
std::unique_ptr<archive::OfflineService> make_services(
    Env& env, std::shared_ptr<archive::Directory> directory, const archive::FindInstrument& find,
    std::unique_ptr<archive::OfflineService> reducing, archive::OffloadIn offload_in = {});

}  // namespace halvard::recount
