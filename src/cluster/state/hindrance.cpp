#include "cluster/state/hindrance.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "cluster/access/presence.hpp"

namespace halvard::cluster {
namespace {

std::filesystem::path hindrance_file(const Cluster& cluster, const Address& address) {
  return cluster.run_directory() / (flat_name(address) + ".hindrance");
}

}  // namespace

void note_hindrance(const Cluster& cluster, const Address& address,
                    const std::optional<Hindrance>& hindrance) {
  const std::filesystem::path file = hindrance_file(cluster, address);
  if (!hindrance) {
    std::filesystem::remove(file);
  } else if (hindrance != find_hindrance(cluster, address)) {
    spdlog::warn("{}", hindrance->problem);
    shell::write_private_file(file, hindrance->state + "\n" + hindrance->problem);
  }
}

std::optional<Hindrance> find_hindrance(const Cluster& cluster, const Address& address) {
  std::ifstream note(hindrance_file(cluster, address));
  Hindrance found;
  if (!std::getline(note, found.state) || !std::getline(note, found.problem, '\0'))
    return std::nullopt;
  return found;
}

}  // namespace halvard::cluster
