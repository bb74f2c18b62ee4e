cutover_add_component(simulator DEPENDS cutover_runner cutover_scenario absl::any_invocable Threads::Threads)
