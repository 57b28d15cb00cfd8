package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Domain;

/**
 * The statement of the chain's administrator that no freeze may wait for these operators.
 *
 * @param operators in ascending order
 * @param withheld whether they withhold their reports, which convicts them
 * @param forced whether it applies even if too few members remain to hold every commit
 * @param chainHeight the height at which it was signed
 */
@Domain(90)
public record LossDeclaration(
    List<Integer> operators, boolean withheld, boolean forced, long chainHeight) {}
