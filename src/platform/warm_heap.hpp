#pragma once

#include <cstddef>
#include <thread>

namespace halvard::shell {

/// Has a thread touch `bytes` of the heap once, and leaves them free for good. A page's first use
/// can take 20 µs on a virtual machine, so a process that grows by 100 MB a second would otherwise
/// spend half its time on that. Call it while there are no other threads, after `share_one_heap`.
[[nodiscard]] std::jthread warm_heap(size_t bytes);

}  // namespace halvard::shell
