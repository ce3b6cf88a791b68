/** What the coordinator and the workers share about a job: its failure, locations and stages. */
@NullMarked
package org.lorvik.engine.job;

import org.jspecify.annotations.NullMarked;
