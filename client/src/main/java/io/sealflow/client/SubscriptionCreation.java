package io.sealflow.client;

import org.jspecify.annotations.Nullable;

/**
 * Whether opening a consumer creates its absent subscription.
 *
 * @param isAllowed if false, the opening fails with NOT_FOUND instead
 * @param deletionToken unless it is null or that of {@link AdminClient#getLastDeletion}, the
 *     opening fails with UNAVAILABLE instead
 */
public record SubscriptionCreation(boolean isAllowed, @Nullable Long deletionToken) {
  public static final SubscriptionCreation ALWAYS = new SubscriptionCreation(true, null);
  public static final SubscriptionCreation NEVER = new SubscriptionCreation(false, null);
}
