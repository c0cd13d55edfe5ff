#pragma once

#include "storage/log/messages.hpp"

namespace halvard::sim {

/// If the message is an `Append`, takes that stream's entries out of it.
inline void lose_runs_of(const std::string& stream, Message& message) {
  if (message.type != log::Append::kType) return;
  log::Append append = decode<log::Append>(message.body).value();
  std::erase_if(append.runs, [&](const log::Run& run) { return run.segment.stream == stream; });
  message = append.runs.empty() ? Message{log::Ping::kType, encode(log::Ping())}
                                : Message{log::Append::kType, encode(append)};
}

}  // namespace halvard::sim
