#include "pipeline/ingest/connections/etcd_echo.hpp"

#include <utility>

#include "runtime/durations.hpp"

namespace halvard::ingest {
namespace {

/// The oldest is forgotten when there are more.
constexpr size_t kMaxEtcdQuestions = 1024;
/// One read serves the few pings that a source needs before it moves.
constexpr Duration kReadCountsFor = 3 * source::kLeastWait;

}  // namespace

void EtcdEcho::ask(std::function<void()> done) {
  if (answered_at_ && env_.now() - *answered_at_ < kReadCountsFor) return done();
  if (questions_.size() >= kMaxEtcdQuestions) questions_.pop_front();
  questions_.push_back(std::move(done));
  if (questions_.size() > 1) return;
  read_ = env_.meta().get_latest(key_, [this](const std::optional<MetaValue>& value) {
    const auto questions = std::exchange(questions_, {});
    if (!value) return;
    answered_at_ = env_.now();
    for (const auto& question : questions) question();
  });
}

}  // namespace halvard::ingest
