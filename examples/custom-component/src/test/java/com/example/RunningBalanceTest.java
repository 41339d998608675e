package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.sealflow.operators.testing.ComponentHarness;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunningBalanceTest {
  @Test
  void keepsEachAccountsBalanceAcrossARestart() {
    ComponentHarness harness = ComponentHarness.load(Path.of("pipeline.yaml"), "ledger");

    harness.sendRecord("transfers", Map.of("account_id", 1, "amount_cents", 1000));
    harness.sendRecord("transfers", Map.of("account_id", 2, "amount_cents", 50));
    harness.restartComponent();
    harness.sendRecord("transfers", Map.of("account_id", 1, "amount_cents", -300));

    assertEquals(
        List.of(1000L, 50L, 700L),
        harness.getOutput("balances").stream().map(row -> row.get("balance_cents")).toList());
  }
}
