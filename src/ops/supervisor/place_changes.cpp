#include "ops/supervisor/place_changes.hpp"

#include <spdlog/spdlog.h>

#include "cluster/placement/placement.hpp"
#include "ops/supervisor/data_directory.hpp"
#include "ops/supervisor/first_descriptions.hpp"

namespace halvard::cluster {
namespace {

std::optional<Cluster> try_to_adopt(const Cluster& cluster,
                                    const std::function<HostRecord()>& make) {
  try {
    return adopt_places(cluster, make());
  } catch (const std::runtime_error& error) {
    spdlog::error("{}", error.what());
    return std::nullopt;
  }
}

HostRecord with_next_places(HostRecord record, Places places) {
  ++record.changes;
  record.places = std::move(places);
  return record;
}

}  // namespace

std::optional<Cluster> heal_places(const Cluster& cluster, const Decision& decision) {
  const HostRecord record = record_of(cluster);
  std::optional<Cluster> after = try_to_adopt(cluster, [&] {
    return with_next_places(record, places_of(carried_out(cluster.facility, decision)));
  });
  if (after) {
    spdlog::warn("{} {}, on the word of {} hosts", decision.by, describe(decision),
                 decision.witnesses);
  }
  return after;
}

std::optional<Cluster> take_up_two_copies(const Cluster& cluster) {
  const Facility& facility = cluster.facility;
  if (facility.has_two_copies || facility.piece_copies != pieces::kQuorum) return std::nullopt;
  const HostRecord record = record_of(cluster);
  if (record.level.level < kLevel4 || record.agreed) return std::nullopt;
  std::optional<Cluster> after =
      try_to_adopt(cluster, [&] { return with_next_places(record, with_two_copies(facility)); });
  if (after) spdlog::info("pieces have two copies from now on");
  return after;
}

std::optional<Cluster> take_places_of(const Cluster& cluster, const HostRecord& record) {
  spdlog::info("taking the places of the processes from a host that has seen more changes");
  return try_to_adopt(cluster, [&] { return record; });
}

std::optional<Cluster> take_former_instruments(const Cluster& cluster, const std::string& host,
                                               const HostRecord& record) {
  // Processes read the directory again when its `client.toml` is written.
  return try_to_adopt(cluster, [&] {
    learn_former_instruments(cluster, host, record);
    return record_of(cluster);
  });
}

}  // namespace halvard::cluster
