#include "cluster/state/host_reporter.hpp"

#include <algorithm>
#include <set>

#include "cluster/state/survey.hpp"

namespace halvard::cluster {
namespace {

/// By then the caller has long since asked the process itself.
constexpr Duration kRelayLife = 3s;

}  // namespace

HostReporter::HostReporter(Env& env, const Cluster& cluster, const std::vector<Process>& own)
    : env_(env), cluster_(cluster), own_(own) {
  env_.listen(std::bind_front(&HostReporter::accept, this));
}

void HostReporter::accept(std::unique_ptr<Link> link) {
  const Link* const key = link.get();
  Caller& caller = callers_[key];
  link->on_message = [this, &caller](const Message& message) {
    (void)dispatch(message, [&](const ObservationRequest& request) { answer(caller, request); });
  };
  link->on_close = [this, key](const std::string& /*reason*/) { callers_.extract(key); };
  caller.link = std::move(link);
}

bool HostReporter::agrees_with(const ObservationRequest& request) const {
  return (request.cluster == 0 || request.cluster == cluster_.identity) &&
         std::ranges::all_of(request.descriptions, [this](const auto& theirs) {
           const auto own = cluster_.descriptions.find(theirs.first);
           return own == cluster_.descriptions.end() || own->second == theirs.second;
         });
}

void HostReporter::answer(Caller& caller, const ObservationRequest& request) {
  const std::set<Address> wanted(request.addresses.begin(), request.addresses.end());
  const uint64_t id = request.id;
  const bool relays = id != 0 && agrees_with(request);
  Observations seen;
  for (const Process& process : own_) {
    const Address address = process.address();
    if (!wanted.contains(address)) continue;
    const Report& observed = seen.reports.emplace_back(observe(cluster_, address));
    if (relays && observed.state == "alive" && process.role != "worker" && process.role != "etcd")
      seen.relayed.push_back(address);
  }
  Link& link = *caller.link;
  link.send(seen);
  if (seen.relayed.empty()) return;
  Relay& relay = caller.relays[id];
  relay.end = env_.after(kRelayLife, [&caller, id] { caller.relays.extract(id); });
  for (const Address& address : seen.relayed) {
    const auto pass_on = [&link, id, address](std::optional<Report> report) {
      link.send(RelayedReport{id, address, std::move(report)});
    };
    relay.questions.push_back(links_.ask(
        address,
        {.on_answer = [pass_on](const Message& answer) { pass_on(decode<Report>(answer.body)); },
         .on_failure = [pass_on](const std::string& /*reason*/) { pass_on(std::nullopt); }}));
  }
}

}  // namespace halvard::cluster
