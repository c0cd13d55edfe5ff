#pragma once

#include <deque>

#include "storage/log/client.hpp"

namespace halvard {

/// Its readers get only what the test hands them.
struct ScriptedLog : log::Client {
  struct Reader : log::Reader {
    explicit Reader(ScriptedLog& its_log) : log(its_log) {}
    void set_paused(bool /*paused*/) override {}
    void set_lazy(bool lazy) override { log.is_lazy = lazy; }

    ScriptedLog& log;
  };

  std::unique_ptr<log::Writer> write(const std::string& /*stream*/,
                                     log::WriterEvents /*events*/) override {
    return nullptr;
  }
  std::unique_ptr<log::Reader> read(log::ReadOptions /*options*/,
                                    std::function<void(log::Delivery)> on_entry) override {
    readers.push_back(std::move(on_entry));
    return std::make_unique<Reader>(*this);
  }
  std::shared_ptr<void> survey(const std::string& /*stream*/,
                               std::function<void(Offset)> /*on_bound*/) override {
    return nullptr;
  }

  std::deque<std::function<void(log::Delivery)>> readers;
  /// What a reader last asked for.
  bool is_lazy = true;
};

}  // namespace halvard
