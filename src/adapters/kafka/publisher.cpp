#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "adapters/kafka/bridge.hpp"
#include "adapters/kafka/client.hpp"
#include "adapters/kafka/data_array.hpp"
#include "base/error.hpp"
#include "model/instrument/spelling.hpp"
#include "sdk/client/filed_api.hpp"

namespace halvard::kafka {
namespace {

using nlohmann::json;

constexpr Duration kPublishRetryWait = 1s;
constexpr Duration kLastFlush = 5s;
constexpr size_t kAllHeldFrames = 3000;

/// Histograms come and go while a bridge runs, so one that is missing stops nothing else.
void check_histograms(const json& state, const Config& config) {
  std::vector<std::string_view> known;
  for (const json& histogram : state.at("histograms")) {
    known.emplace_back(histogram.at("name").get_ref<const std::string&>());
  }
  for (const std::string& name : config.publish_histograms) {
    if (std::ranges::find(known, name) == known.end()) {
      spdlog::error("There is no histogram '{}' to publish, until it is added; {}", name,
                    suggest(name, known));
    }
  }
}

void wait_after(const Error& error) {
  spdlog::warn("Waiting for frames to publish: {}", error.what());
  std::this_thread::sleep_for(kPublishRetryWait);
}

/// Nothing while no gateway answers.
std::optional<json> try_get(client::FiledApi& api, const std::string& path) {
  try {
    return json::parse(api->fetch(path));
  } catch (const Error& error) {
    wait_after(error);
    return std::nullopt;
  }
}

/// As `try_get`. If the next frames are lost, it goes on with those that a gateway still holds.
std::optional<json> try_poll(client::FiledApi& api, uint64_t after) {
  try {
    return json::parse(api->fetch(fmt::format("/frames?after={}&wait=1", after)));
  } catch (const client::Refused& refusal) {
    if (!refusal.is_gone()) {
      wait_after(refusal);
      return std::nullopt;
    }
    spdlog::warn("Some windows after frame {} are not published: {}", after, refusal.what());
  } catch (const Error& error) {
    wait_after(error);
    return std::nullopt;
  }
  std::optional<json> held = try_get(api, fmt::format("/frames?last={}", kAllHeldFrames));
  if (!held || held->at("seq") <= after) return std::nullopt;
  std::erase_if(held->at("frames").get_ref<json::array_t&>(),
                [after](const json& frame) { return frame.at("seq") <= after; });
  return held;
}

/// Waits through any outage. Nothing if it is told to stop first.
std::optional<std::string> fetch_picture(client::FiledApi& api, const std::string& path,
                                         const std::atomic<bool>& stop) {
  while (!stop) {
    try {
      return api->fetch(path);
    } catch (const client::Refused& refusal) {
      if (refusal.is_final()) throw;
      wait_after(refusal);
    } catch (const Error& error) {
      wait_after(error);
    }
  }
  return std::nullopt;
}

std::vector<Bytes> messages_for(client::FiledApi& api, const Instrument& instrument,
                                const json& frame, const std::string& histogram,
                                const std::atomic<bool>& stop) {
  const uint64_t first = frame.at("first_pulse");
  try {
    const auto picture =
        fetch_picture(api,
                      fmt::format("/histograms/{}?sum=pulses:{}-{}&era={}&after={}&stale=true",
                                  histogram, first, frame.at("last_pulse").get<uint64_t>(),
                                  frame.at("era").get<Era>(), frame.at("seq").get<uint64_t>()),
                      stop);
    if (!picture) return {};
    return to_data_arrays(instrument.name, *picture, frame.at("time_ns"));
  } catch (const Error& error) {
    spdlog::warn("{} is not published for the window at pulse {}: {}", histogram, first,
                 error.what());
    return {};
  }
}

/// A message that Kafka refuses costs only itself. Each cause is told once.
class Publisher {
 public:
  explicit Publisher(const Config& config) : config_(config) {}

  void send(const Bytes& message, const std::atomic<bool>& stop) {
    while (!producer_->send(config_.publish_topic, message.span()) && !stop) {
    }
    const auto failure = producer_->take_failure();
    if (failure && told_.insert(*failure).second) {
      spdlog::warn("Kafka did not take a frame for '{}', and may not take others: {}.",
                   config_.publish_topic, *failure);
    }
    if (producer_->broken()) producer_.emplace(config_.properties);
  }

  void finish() {
    if (!producer_->flush(kLastFlush)) spdlog::warn("Kafka did not take the last frames in time.");
  }

 private:
  const Config& config_;
  std::optional<Producer> producer_{std::in_place, config_.properties};
  std::set<std::string> told_;
};

}  // namespace

void run_publisher(const cluster::Cluster& cluster, const Instrument& instrument,
                   const Config& config, const std::atomic<bool>& stop) {
  client::FiledApi api(cluster, instrument.name);
  // Polls go round all gateways, and pictures stay with the instrument's own.
  client::FiledApi pictures(cluster, instrument.name);
  Publisher publisher(config);
  std::optional<json> state;
  std::optional<json> last;
  while (!state || !last) {
    if (stop) return;
    state = try_get(api, "/state");
    last = try_get(api, "/frames?last=0");
  }
  check_histograms(*state, config);
  uint64_t seq = last->at("seq");
  spdlog::info("Publishing frames to '{}'.", config.publish_topic);
  while (!stop) {
    const auto answer = try_poll(api, seq);
    if (!answer) continue;
    for (const json& frame : answer->at("frames")) {
      if (stop || !frame.at("complete") || frame.at("time_ns").is_null()) continue;
      for (const std::string& histogram : config.publish_histograms) {
        for (const Bytes& message : messages_for(pictures, instrument, frame, histogram, stop)) {
          publisher.send(message, stop);
        }
      }
    }
    seq = answer->at("seq");
    if (answer->at("frames").empty()) api->move_on();
  }
  publisher.finish();
}

}  // namespace halvard::kafka
