#include "ops/supervisor/membership.hpp"

#include <spdlog/spdlog.h>

#include "ops/supervisor/guessing.hpp"

namespace halvard::cluster {
namespace {

constexpr const char* kReplaced =
    "The cluster has a newer facility file, in which other hosts have replaced this one, so it "
    "runs nothing that has moved. To take part again, it needs that file, with its own name in it, "
    "and `halvard reload --all`.";

}  // namespace

bool Membership::lets_run(const Process& process) const {
  // A replaced host's disks may have the only copy of something.
  const bool is_wanted = !replaced_in_ || keeps_disk_in_place(*replaced_in_, process);
  return process.host == cluster_.host && !left_out_ && is_wanted;
}

const char* Membership::problem() const {
  if (replaced_in_) return kReplaced;
  return left_out_ ? kAwaitsReload : nullptr;
}

void Membership::find_out(const HostRecords& others) {
  left_out_ = cluster::is_left_out(cluster_, others);
}

bool Membership::is_let_in_by(const HostRecord& record) {
  if (!left_out_ || !counts_on(record, cluster_)) return false;
  left_out_ = false;
  return true;
}

bool Membership::is_replaced_by(const std::string& host, const HostRecord& record) {
  if (replaced_in_ || !stray_watch_.is_replaced(cluster_, record_of(cluster_), host, record))
    return false;
  spdlog::warn("{}", kReplaced);
  replaced_in_ = record;
  return true;
}

void Membership::note_reload() {
  replaced_in_.reset();
  stray_watch_.note_reload();
}

}  // namespace halvard::cluster
