#include <cstdio>
#include <cstdlib>

#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  const int status = cutover::RunCli(argument_count, arguments);
  // gRPC may still be closing connections on its own threads, so exit handlers such as OpenSSL's
  // must not free what those use (journal/bugs/bug-cli-aborts-at-exit.md).
  std::fflush(nullptr);
  std::_Exit(status);
}
