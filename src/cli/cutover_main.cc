#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  return cutover::RunCli(argument_count, arguments);
}
