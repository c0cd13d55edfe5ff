#pragma once

#include <deque>

#include "storage/log/client.hpp"

namespace halvard {

/// Its readers get only what the test hands them.
struct ScriptedLog : log::Client {
  struct Reader : log::Reader {
    void set_paused(bool /*paused*/) override {}
    void set_lazy(bool /*lazy*/) override {}
  };

  std::unique_ptr<log::Writer> write(const std::string& /*stream*/,
                                     log::WriterEvents /*events*/) override {
    return nullptr;
  }
  std::unique_ptr<log::Reader> read(log::ReadOptions /*options*/,
                                    std::function<void(log::Delivery)> on_entry) override {
    readers.push_back(std::move(on_entry));
    return std::make_unique<Reader>();
  }
  std::shared_ptr<void> survey(const std::string& /*stream*/,
                               std::function<void(Offset)> /*on_bound*/) override {
    return nullptr;
  }

  std::deque<std::function<void(log::Delivery)>> readers;
};

}  // namespace halvard
