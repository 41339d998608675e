package io.sealflow.client;

import io.sealflow.protocol.wire.Principal;
import org.jspecify.annotations.Nullable;

/**
 * Whether opening a consumer creates its absent subscription.
 *
 * @param isAllowed if false, the opening fails with NOT_FOUND instead
 * @param deletionToken unless it is null or that of {@link AdminClient#getLastDeletion}, the
 *     opening fails with UNAVAILABLE instead
 * @param delegator the client for which a gateway opens and commits the subscription
 */
public record SubscriptionCreation(
    boolean isAllowed, @Nullable Long deletionToken, @Nullable Principal delegator) {
  public static final SubscriptionCreation ALWAYS = new SubscriptionCreation(true, null, null);
}
