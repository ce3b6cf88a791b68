/**
 * What the coordinator and the workers share about a job: its failure, locations, stages and
 * parallel loops.
 */
@NullMarked
package org.lorvik.engine.job;

import org.jspecify.annotations.NullMarked;
