// Fills the etcd of the cluster that HALVARD_CLUSTER names with COUNT copies of an instrument's
// first run, as c06fc0c catalogued them. It is for catalogue_bench.py.

#include <deque>

#include "cluster/access/cluster.hpp"
#include "formats/frame_commit.hpp"
#include "platform/ask_etcd.hpp"

int main(int argc, char** argv) {
  using namespace halvard;
  if (argc != 3) {
    fmt::print(stderr, "usage: old_runs_main INSTRUMENT COUNT\n");
    return 2;
  }
  const auto key_of = [&](RunId run) { return fmt::format("runs/{}/{:010}", argv[1], run); };
  const RunId count = std::stoull(argv[2]);
  const cluster::Cluster cluster = cluster::load_cluster();
  shell::RealEnv env("old-runs", cluster.network());
  RunSummary run = decode<RunSummary>(shell::get_key(env, key_of(1)).value().value).value();
  constexpr size_t kAtOnce = 16;
  std::deque<Pending> swaps;
  bool all_saved = true;
  for (run.plan.id = 2; run.plan.id <= count || !swaps.empty();) {
    if (run.plan.id <= count && swaps.size() < kAtOnce) {
      swaps.push_back(
          env.meta().swap(key_of(run.plan.id), 0, encode(run), [&](const SwapResult& result) {
            all_saved = all_saved && result.outcome == SwapResult::kSwapped;
          }));
      ++run.plan.id;
      continue;
    }
    env.run_until([&] { return !swaps.front().waiting(); });
    swaps.pop_front();
  }
  return all_saved ? 0 : 1;
}
