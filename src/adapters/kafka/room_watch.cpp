#include "adapters/kafka/room_watch.hpp"

#include <condition_variable>

#include "sdk/client/filed_api.hpp"

namespace halvard::kafka {
namespace {

constexpr Duration kRoomPause = 500ms;
/// The bridge's end waits for the last question.
constexpr Duration kRoomPatience = 3s;

}  // namespace

RoomWatch::RoomWatch(const cluster::Cluster& cluster, std::string instrument)
    : thread_([this, &cluster, name = std::move(instrument)](const std::stop_token& stop) {
        watch(cluster, name, stop);
      }) {}

std::string RoomWatch::no_start() const {
  const std::scoped_lock lock(mutex_);
  return no_start_;
}

void RoomWatch::watch(const cluster::Cluster& cluster, const std::string& instrument,
                      const std::stop_token& stop) {
  std::optional<client::FiledApi> api;
  std::condition_variable_any never_told;
  while (!stop.stop_requested()) {
    std::optional<std::string> cause;
    try {
      if (!api) api.emplace(cluster, instrument, kRoomPatience);
      const nlohmann::json state = (*api)->state(true);
      cause = state.value("no_start", "");
      // A gateway that lags is believed only if it says no, and one that is cut off is left.
      if (state.value("stale", false)) {
        if (cause->empty()) cause.reset();
        (*api)->move_on();
      }
    } catch (const std::exception&) {
      cause.reset();
    }
    std::unique_lock lock(mutex_);
    if (cause) no_start_ = *std::move(cause);
    never_told.wait_for(lock, stop, kRoomPause, [] { return false; });
  }
}

}  // namespace halvard::kafka
