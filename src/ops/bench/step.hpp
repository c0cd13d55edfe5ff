#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace halvard::bench {

/// Another `halvard` command, as a child. It is told to stop when this object or this process ends.
class Step {
 public:
  /// Its output goes to the file `output`, and its errors to the same name with `.log`.
  Step(std::vector<std::string> arguments, std::filesystem::path output);
  ~Step();
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;

  int pid() const { return pid_; }
  /// Whether it has printed a line that starts with this.
  bool printed(std::string_view start) const;
  /// Nothing while it runs.
  std::optional<int> exit_code();
  /// Throws an `Error` with its last words if it has failed.
  bool succeeded();
  void interrupt();
  /// The end of what it has printed.
  std::string last_words() const;

 private:
  std::string name_;
  std::filesystem::path output_;
  std::filesystem::path log_;
  int pid_ = 0;
  std::optional<int> exit_code_;
};

}  // namespace halvard::bench
